# The simulator

## Why we wrote our own scheduler

The protocol code is async and takes its timers from tokio, so the plan was a single-threaded tokio
runtime with a paused clock, and `tokio::spawn` behind `Host`. Reading tokio 1.55 showed that this
cannot replay. Its `watch` channel puts each receiver in one of eight lists, chosen by a generator
that is seeded from the system, and the seed can be set only in an unstable build.

| Option | For | Against |
|---|---|---|
| Tokio's scheduler with `--cfg tokio_unstable` | Least code | A flag in every build, lost when someone sets `RUSTFLAGS`. One fixed order of tasks. Pausing a machine needs a wrapper round each task |
| Ban `watch` | No code | The next such primitive would break replay without a sound |
| Our own run queue inside one tokio task | Woken tasks are sorted and then shuffled by the seed, so outside randomness cannot reach the order, and seeds explore orders. Kill and pause are a few lines | 200 lines |

We built only the third. Tokio still supplies the clock and the timers. The digest leaves out packet
contents, because the circuit handshake takes its key shares from the system.

A seed costs about 1.5 s of processor time. The profile is flat: copying 8%, and no other function
over 4%. So we left it, and each seed runs in a process of its own, which survives a panic.

## The first scenarios were too kind

Of the first 548 seeds only 3 failed, and that was suspicious. Three things hid faults.

- A courier was restarted in order to make it lie. The restart broke its circuits, so every client had
  moved away before the first lie. Couriers now turn while their circuits stay up.
- Victims were drawn from the whole fleet, and most servers carry no test client. Seven in ten are now
  drawn from a client's circuits.
- A 256 MiB cache answered every fetch after the first, so holders' faults never met a read. Two seeds
  in three now have the smallest cache.

With those changes, a last publish in each story and a sleeping client, 19 of 1,800 seeds failed.

## What it found

| Found by | Bug | Fix |
|---|---|---|
| A publish after an outage | Both circuits could end at one courier for 45 minutes. A publish needs two, so each failed on a healthy network | A circuit that shares its courier is swapped for a spare |
| P6 | Distrust of lying couriers starved a link, and the client changed guard. Only a client that was fetching did so, and an observer could see it | Distrust never lowers a link's count of circuits |
| Reading that failure | A wrong column made the client distrust the honest courier that sent its other slice | Only a lone sender is blamed |
| Publishes under one fault | A courier that refused every pick blocked all publishes, since the second randomizer had to come through it | It is distrusted when the other courier's picks work |
| Publishes under one fault | A holder that offered made-up "fresh" stripes won every pick | The courier drops names that other operators deny |
| P3 | A courier that dropped one read was never noticed while it served another flow, so it could block a chosen file. The read's clock ran only on cover | The client notices one dropped errand among answered ones |
| P1 | A running server with rot in both headers went on signing receipts for blocks that a restart would lose | A table page stands in for the headers, and opening mends them |
| P4 | The repair reserve was rounded down, to 14% on a store of 14 slots. After a raid on a full fleet one block had no room on any of its 30 servers | Rounded up |
| A publish after an outage, 3 seeds in 10,000 | With one courier left, all four circuits came to end at it. When the others returned there was no spare to swap in and no room to build one | A spare gives up its place |

No seed has returned a wrong byte. Fuzzing found nothing.

## Where the checkers were wrong

- **P6 first allowed a link to change only after a guard's fault**, which is how R7 reads. The client
  also leaves a guard whose middles are down, since it cannot tell that from a guard that refuses
  them. That does not depend on demand, and the checker excuses it. We also excused a guard that
  joins, and crashes that follow each other. Those two hid bugs, and are withdrawn (below).
- **P6 excused every client when one slept**, which switched it off in many runs. Excuses for a start
  or a sleep now cover only that client.
- **P3 demanded success with both couriers lying.** P3 covers crashes, and a client cannot blame a
  courier without a right answer from another. Such failures are counted, and not called violations.
  The client has since begun to move one circuit round its paths on a timer.
- **The hotspot run expected three copies as soon as the readers were done**, and saw two. The third
  came 10 s later. It now waits as P4 does.

## The first run of 10,000 seeds

It ran at `c87406e`, and 8 seeds failed. Three (7580, 8228, 8295) were the last bug in the table
above. The other five we first took for false alarms, and loosened three checkers. A second look
replayed each at that commit, with a trace of every link's circuits.

| Seeds | First answer | What the replay showed | Final answer |
|---|---|---|---|
| 7133, 8084 (P6) | Excuse crashes within 10 s of each other, since a failed path rests that long | The rest was not the cause. A new warm link needs 7 s for a circuit and was written off at 15 s, so two lost handshakes made the client dial a fourth guard while its active link was sound | Check restored. With a sound active link, a warm one gets 60 s |
| 493 (P6) | Let any crash extend the excuse for a guard's fault | After a guard's 0.2 s power cut the client went to its third guard, a minute later to its second, and a minute after that back. Each step, and each lost spare, restarted the minute | Check restored. Only silence or a failover restarts the minute |
| 3736 (P7) | Count any wiped copy for 30 s more | The check did ask too much. The keeper had been asked for its proof while it held the block, and was wiped before a slow disk removed the surplus copy. R6 held | Narrowed: a lost copy counts only for the server that had asked for that proof. The old grace for a loss within the same second is gone |
| 3745 (P3) | Excuse a fetch if two couriers lied at any moment of it | The check did ask too much, since P3 covers crashes. Both couriers lied for 56 of the 63.7 s. But one such second would have excused any failure | Narrowed: only that time is taken off, and a failure is excused only if it was most of the transfer |

With the client's two fixes applied to `c87406e`, the three P6 seeds pass that commit's own checker.
The excuse for a guard that joins went too, once a running client kept its list. The narrowed P7
checker still catches removal without proofs, in 6 of 58 `Turnover` seeds.

Seed 6359 passed, but its repair took 1,110 s. A full fleet lost one server of each house, and a block
whose copies lay past full servers was found only by the scrub, which takes days on a real disk. With
the fix to the check of sibling columns applied to `c87406e`, it takes 16 s.

## The second run

| Commit | Checkers | Seeds 0 to 9,999 |
|---|---|---|
| `bc10e16` | As narrowed above | None failed |
| `a057e16`, the same product code | P6 also excuses relays' crashes only past a tenth of the fleet, where it had excused any two at once | None failed |

All 10,000 digests agree between the two. Two builds from just before them also passed every seed. These are
the seeds whose failures led to the fixes, although most take another course once the code changes.

R7 still does not hold to the letter: a client that loses four of its six paths at once changes guard.
Within a tenth of the fleet no seed showed that outside the excused windows, but those cover 73% of
all writes, since half the seeds lose packets and any guard's fault excuses every client.

## Would it notice a real bug?

The planted bugs are crude, so we also broke the product itself, in a scratch copy.

| Change | Caught |
|---|---|
| The store does not flush its table | 60 of 60 seeds, by P1 |
| The client ignores receipts | 0 of the first 60 seeds, then 8 of 128 `Churn` seeds, by P1 |
| Repair removes a surplus copy without proofs | 0 of the first 60 seeds, then 9 of 111 `Turnover` seeds, by P7 |

So the 12 seeds in `cargo test` are a smoke test. A change to the protocol needs some hundreds.

## 20,000 files on one randomizer

Their own stripes would take 53 GB. Smaller blocks would have meant testing other code, and storing
only each file's first column would have set repair hunting for the rest. So 200 files at a time are
put on the disks, read and removed, while the shared stripe and the couriers' caches stay.

## A planted eviction that P7 missed

The checker looks once a second. A seal added a stand-in's copy in the same second as the planted eviction, so it still counted three. A copy that is new
since the last look now counts only if some server asked it for a proof. Requiring that the dropper itself had asked failed 7 of 738 seeds, and that any
dropper had asked, 1 of 1,774. In the three that I traced, two surplus copies had rightly gone one after the other within one second.

## The scenarios and checkers of 0.4

The seed picks 12 to 60 servers, their settings, delay, loss and a story. Every story ends with each saved file read back and each block on three servers.

| Story | Share | What happens |
|---|---|---|
| Churn | 40% | A tenth of the servers have a fault at any moment, while clients fetch and publish. Clocks jump, stewards fail and a client sleeps |
| Turnover | 10% | The same, while up to 4 servers join and one retires |
| Outage | 10% | 30% or 50% of the servers are down for up to 100 s |
| Blackout | 20% | 30% to all of the servers lose power, in the middle of a publish's writes or as its key is returned |
| Raids | 10% | A tenth of the servers is lost for good, up to three times, with no client running |
| Flood | 10% | A publish is cancelled or killed amid faults. Others then offer twice the fleet's capacity, and a tenth of it is lost |

| Kind | Faults |
|---|---|
| Machine | Killed, power cut, power cut in a write, paused, isolated, cut one way or both from many peers |
| Disk | Slow, wiped, restored from an old backup, read-only, rotten |
| Lying holder | Returns garbage; drips its replies; answers only pings; signs for every block, keeps none and offers made-up randomizers |
| Lying courier | Flips bits; refuses everything; never answers; answers late; picks made-up stripes and fakes seals |

Each checker has a bug that it must catch, planted in a disk wrapper, a tap or a result.

| | What is checked | Planted bug |
|---|---|---|
| P1 | At the instant of a key, the synced part of three disks holds every block of the file | A disk ignores flushes |
| P2 | Every fetch gives the exact bytes or an error, and ends | A fetch loses its last byte |
| P3 | With at most a tenth of the servers at fault, and after any outage, every fetch ends within 60 s | Reads of blocks take 70 s |
| P4 | Every saved block has three intact copies on running servers within 30 minutes | Repair's transfers are reset |
| P5 | One server's disk is noise page by page, and its decrypted blocks look random. No disk, log or metric shows a stripe's name or a file's name, key or first bytes | A stripe's name is written in a header |
| P6 | Every write on a client's link, both ways, has its lane's or its tier's size and keeps its tick. A fast link lasts as long as its fast start | Batches leave 1 ms late during reads: also while another guard is down, and on a fast link alone. A fast link ends with a read |
| P7 | No copy leaves a sound disk unless three other servers already hold the block. A full network says that it is full | A server drops a block when half full |
| R17 | A copy with a sealed receipt stays until three others have it. A full network keeps at most three stripes' worth of unsealed uploads | Holders sign and leave their copies unsaved; every upload is permanent |

Publishes must also succeed under P3's limit, although no promise says so. Every story but Flood has a visitor that fetches during its fast start, mostly on `pocket`. P3 covers that lane's files up to 27 KB.

The checkers excuse these four things, and one more that the next section adds.

- A server that was wiped, rolled back, rotten or dropping blocks during a publish counts for P1 as
  holding the blocks for which it signed a sealed receipt.
- Such a server's lost copy counts for P7 for 30 s, but only for a server that had just asked it for a
  proof of that block. Its own losses are never called evictions.
- A link may open, pause, or change between warm and active while packets are being lost, while its
  client starts or sleeps, when a guard that it has a link to fails, and when over a tenth of the servers are down. The
  last three excuses run 120 s past the fault, or 5 s past a start. A client cannot tell a guard whose
  middles are down from one that refuses them. Nothing that a holder or courier answers is ever an
  excuse. Sizes are checked throughout.
- The time for which both of a client's couriers lie does not count towards the 60 s, and a transfer
  may fail, though never with wrong bytes, if that was most of its time. A client leaves a courier
  early only when another proves it wrong. Runs count these cases as `surrounded`.

## 10,000 seeds on 0.4

The faults that this section leaves open are mended in the next.

**At `34f14c1`, 5 of the seeds 4,000,000 to 4,009,999 fail.** Each ran once, and none had run before. No seed gave a wrong byte or lost a block.

| Seeds | Broken | Cause | State |
|---|---|---|---|
| 4002114, 4002997, 4005847, 4006179 | P6: a `pocket` client opens another link | Restarts of relays took all the circuits of a warm link. At 80 bytes in 5 s it builds none within its 60 s, so the next guard is dialled | Open. It follows from relays' faults, not from demand, but R7 allows only a guard's |
| 4003358 | P3: a fetch on `pocket` takes 62.9 s | Six couriers lied, among them that of the visitor's only fast circuit and one of its two steady ones. The other was honest throughout | Open. We do not know why it did not serve the fetch |

Seed 3040961, from the search below, also still fails P6. A `reader` link lost its last circuit, and was left 1.5 s later.

### What was fixed first

Two of 1,000 seeds failed at `b01be3b`. About 15,000 more, from 3,000,000, ran on the builds in between.

| Seeds | Cause | Fix |
|---|---|---|
| 888 | Two holders claimed endless room, all taken by uploads. That showed 44 of 66 stripes as rivals' uploads, and the publish was refused its turn | No holder is believed to have over twice the uploads of the upper quartile |
| 680 | Five paths were down, and one came back after 5.5 s. It was resting for 10 s, which is as long as a link may have one circuit | A starving link rests a path for a fifth of its time at most |
| 3001251, 3015353, 3021026, 3020689 | `pocket` needs up to 10 s to build a second circuit. It changed guard after 10 s, or dialled another after 15 | Both wait 40 s |
| 3030356, 3040081 | With no circuit it had 1.5 s, and needs 6 | It gets 9.4 s. So a guard that refuses all its paths now costs `pocket` that long |
| 3016493, 3021434, 3021511, 3026086, 3036438 | On a nearly full fleet of 60, every try of a seal ran out of its 8 s, and the publish ended with too few receipts | After 7 s, a search that six full holders have turned away says "full" |

The last fix has no test of its own. We wrote one on the courier's test fleet, found that it also passed without the fix, and removed it.
Seeds 1002966 and 1006988, which failed on 0.3, pass, though their courses have changed since.

P6's checker was also wrong. A tenth of 60 servers can take five or six of a client's paths, and the client must then leave a sound guard.
That client alone is now excused, while all six paths are down, or once five have been down for 7 s (4 s on `reader`, 10 s on `pocket`), and for 120 s after.
Our first guess was 7 s for `reader` too, but its uplink takes 0.8 s over each try. A test has a path return at each of those limits, and the client must keep its guard.
That test, which fails without the shorter rests, is the evidence for 680's fix, since the seed itself takes another course on newer code.

## The second check of 0.4, and the search before it

Every seed below was fresh, and ran once. The large fleets are the seeds of that range with 60 servers and a Churn or Turnover story, which alone have six faults at once.

| Build | Seeds | Failed |
|---|---|---|
| `db34344` | 15,000 from 5,000,000 | 8 |
| The changes of `60e1913`, on `2a9c1d4` | 4,200 from 5,020,000 | 2 |
| The same | 1,831 large fleets among 42,000 from 5,100,000 | 0 |
| `1d3c984` | 22,931, in eight runs from 5,200,000, stopped at a set time | 0 |
| `cab2b9a` | 15,676, likewise from 5,300,000 | 1 |
| The change of `8e0f6f9`, a few commits earlier | 10,208 Churn and Turnover seeds, likewise from 5,400,000 | 0 |
| **`8e0f6f9`, the first candidate** | **9,000,000 to 9,009,999** | **1** |
| `c41742b` | 287 Churn seeds with 30 servers or more, from 5,500,000, stopped at a set time | 0 |
| **`c41742b`, the second candidate** | **9,100,000 to 9,109,999** | **0** |

The last run had 74,636 faults, 47,418 saved publishes and 226,315 fetches. One transfer was excused because both couriers lied. The slowest fetch that P3 covers took 49.5 s, and the slowest repair 329 s.
The 42 seeds that this file names for a failure or a slow repair also pass at `c41742b`, though most now take another course.

It does not show that no seed fails. From `1d3c984` on, 2 of about 69,000 did, each for a new reason, so more such faults probably remain at about that rate.

| Seeds | Cause | Fix |
|---|---|---|
| 4002114, 4002997, 4005847, 4006179, 5005422, 5006764, 5007771, 5008180, 5008770, 5010751, 3040961 | P6: a link could not rebuild its circuits within a timer | [Guards are judged by failed paths](leaving-guards.md) |
| 4003358 | P3: a read avoided only the courier that had failed last, so it went to and fro between two that refused, and never to the third | It avoids all that have failed, the latest most |
| 5012057 | Two couriers said that the pass was bad, and the publish believed them | They are not believed against the client's own roster |
| 5020522 | R17: a paused keeper held up a round of proofs for 9 s. Another keeper was wiped meanwhile, and the surplus copy went, leaving two | After a round of over a second, the keepers are asked again whether they hold the block |
| 5022402 | P6: a `desk` link went warm with cells queued. At 200 bytes a second they held up the guard's next frame, and so the client's opening, for a minute | The guard sends them before it slows down |
| 5316248 | P3: after a wrong answer, a read was tied to one courier, which dawdled for 92 s and never quite long enough to be distrusted | The read avoids the others instead, so it can move to a new courier |
| 9001433 | A publish had used all five real stripes. Lying holders supplied every unused name, and it tried those until it gave up | After three failed downloads, a used stripe will do |
| 5004542 | P1: three servers had signed. One handed its copy to a newcomer on good proofs, and the newcomer was rolled back 1.3 s before the key | The checker was wrong. See below |

Each fix has a test that fails without it, because seeds take another course once the code changes.

**One excuse is wider.** P1 credited a harmed server with a block that it had signed for. It now also does so if a signer dropped that very block on its proof, and the harm came after the proof.
No system can prevent that loss, and P1 asks for three acknowledgements, which there were. Keeping fresh surplus copies for some minutes would have hidden the case, and blinded P7 in Turnover.

**One is narrower, in three ways.** A lack of paths excuses a client only at the guard that was active when it began. It excuses links that open or change mode, and no missed tick.
And `reader` must keep its guard through 7 s with one path, where it was 4.
