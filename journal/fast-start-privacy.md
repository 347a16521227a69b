# What a fast start gives away

**Problem.** The fast start adds a second link, hundreds of circuits, and a choice that the guard makes. Each could show something that 0.3 hid.
Everything here is from the simulator, except the link scores.

## A lone courier

Reading the code showed two ways for one courier to meet a reader twice. Steady circuits went on taking feeds, on the six paths that also carry pasted keys.
And the timetable has about 450 circuits for fewer than 200 couriers, so it comes round again, in the same order and at an even pace.

`feeds/lone_courier.rs` runs 1,000 real servers, 60 feeds, and the first three minutes of 44 new homes, with cells and round trips of about 80 ms.
The crowd is modelled: 2,700 fast clients, which is three to a link, do not fit. A stranger's circuit is another real reader's, moved to the same courier, given one of
16 middles at random, and shifted by up to three minutes. The courier learns the odds of a shared middle, of the gap and of its phase from half of the pairs, and is scored on the rest.
An AUC over pairs does not depend on how many strangers there are. A courier that reasons about all its circuits at once was not tried, nor were two visits in one day.

There are two scores. Over **all pairs** of circuits, one that no courier has both of counts as a guess, so even 0.3 is under the limit of 0.65.
**At one courier** counts only the pairs that a courier has, and is the stricter.

| Design | Follows | Titles, median | Pairs of follows at one courier | Feed circuits at a courier of keys | AUC: all pairs, at one courier | A spying tenth matches: readers, follows |
|---|---|---|---|---|---|---|
| Steady, as 0.3: the control | 10 | 144 s | 15% | | 0.56, **1.00** | 4.1%, 1.1% |
| Two fat circuits (`94f0d3e`, reapplied) | 10 | 18 s | 48% | 29 of 338 | 0.58, **1.00** | 4.2%, 1.7% |
| | 60 | 107 s | 45% | 34 of 602 | 0.59, **0.99** | 4.3%, 1.6% |
| Many circuits, as first built | 10 | 2.9 s | 0 | 10 of 396 | 0.50, no pair | 9.2%, 2.3% |
| | 60 | 23 s | 3 of 10,620 | 7 of 936 | 0.50, 0.98 on those few | 10.0%, 2.4% |
| **One feed to a courier** | 10 | 3.1 s | 0 | 0 of 403 | 0.50, no pair | 9.3%, 2.3% |
| | 60 | 24 s | 0 | 0 of 951 | 0.50, no pair | 10.0%, 2.4% |

I expected many more repeats. Most readers have caught up before the timetable comes round, so the real fault was feeds meeting the couriers of keys.

Jitter would have hidden the phase but not the gap, and a shuffled order brings more repeats. So the client now keeps each courier to one feed for a fast start, gives none to
a courier of keys, and leaves the steady circuits out (`feeds/couriers.rs`). Which circuits go unused is invisible to the guard. With no pair left, the score is 0.5 by construction.
The rule needs 100 couriers, or a small network would run out. On 18 servers, leaving the steady circuits out moved ten feeds' titles on `pocket` from 18 s to 20.
Faster lanes keep using theirs, since long stories need the rate.

The price is in the last column. A spying guard needs one partner among a reader's couriers, and there are now dozens.

## The crowd

By calculation, at the target. Two million clients who start twice a day put 8,300 in a fast start, a crowd 240 times smaller, and 46 start each second.
The design hoped that the first circuits would carry nothing private, but key circuits begin with the link, so their couriers know the start to about a second.
The middle leaves about 16 guards of 1,000. That is under one other candidate for someone who also watches readers' lines.
Key circuits that began at random times would raise it to about 130 at best, and not for a key pasted at once. I left that undone.
A steady client's first circuits run as soon as they are built, unlike later ones, so 0.3 has some of this too. That was not measured.

## A guard that grants at random

Reporters on `reader` start, publish 1 to 8 KB and post it. Every other one is refused. The guard sees the next release (150 s apart) and edition (300 s).

| The reporter also | Seconds to the key: granted, refused | To the post | AUC: key, post | By exact times |
|---|---|---|---|---|
| Does nothing (180 starts) | 42.5, 40.8 | 83.0, 81.1 | 0.51, 0.51 | 0.72, 0.68 |
| Fetches a long story ahead (180) | 42.5, 40.8 | 82.9, 92.0 | 0.51, 0.53 | 0.72, 0.99 |
| **Keeps fetching by key** (48) | 42.6, 74.5 | 83.1, 181.4 | **0.69, 0.77** | 1.00 |
| Reads 1.5 MB first: the control (30) | 43.3, 86.1 | 84.4, 126.4 | 0.75, 0.63 | 1.00 |

I first scored exact times, and the first row failed. No guard has those without a courier, and with one it needs no grant. I did not find why a grant costs a publish 1.7 s.
On 12 servers, the feed circuits' handshakes share its links between relays.

**The third row misses the limit of 0.55.** The publish keeps to the steady lane, but a grant takes the fetch off it. Only strict priority for publishes would remove that,
and on `reader` an upload would then starve fetches for hours. Making clients with a pass steady would show their guards that they have one.

**It was then closed from the other side.** While a publish or a post runs, fetches keep off the key circuits (`SteadyPace`), so the steady lane is shared as it is without a grant.
The same game gives 76.2 against 74.4 s to the key, 186 against 182 s to the post, and AUC 0.49 for both. The price is that a reporter's fetches are slow meanwhile, as in 0.3.
What remains is the control: a reporter who waits for a fetch and only then publishes.

## Twins and the checker

Two clients with one secret start together. One follows 12 feeds, and keeps fetching, publishing and posting. On `reader` and `pocket`, their bytes are equal in each of 190 seconds,
and their fast links carry the same frames to the same middles, and close them in the same batches. The one difference is a `Close` that goes twice while a handshake is queued.

That held on only three of eight other seeds, and for two idle twins too: the simulator puts each machine at its own distance. The test now starts one client in two copies of a world.
On seeds 2 to 9 and both lanes, the bytes then agree in all 16 pairs and the frames in 15. In the last, another key circuit was built first and so was run. We take it that
a courier's draws for a read moved the same simulated machine's later draws for its ticks, but did not trace that.

P6 now covers fast links, with the excuses that it had. A visitor in every story but Flood made 100 seeds take 12% more processor time.

## Links

`scripts/observer/readers.sh` recorded 48 networks of real processes at once for 350 s, on an otherwise idle machine with 32 AMD EPYC cores and Linux 6.18. The cores were 20% busy.
Each lane had 12 runs and two of each control, with one client in each. The 4 ms control scored 0.93 or more, and the 0.5 ms one 0.91 or more.

| | Windows | Client to guard | Guard to middle | Middle to courier |
|---|---|---|---|---|
| Fast start: fetching, fetching ahead or failing | 1,292 | 0.493 (0.459 to 0.524) | 0.532 (0.496 to 0.570) | 0.547 (0.509 to 0.585) |
| Fetching ahead on `reader` | 1,278 | 0.500 (0.465 to 0.534) | **0.560** (0.530 to 0.596) | 0.518 (0.487 to 0.552) |
| `pocket`: fetching or fetching ahead | 550 | **0.553** (0.511 to 0.593) | 0.533 (0.481 to 0.583) | 0.544 (0.497 to 0.595) |

Two miss the limit, and with blurred timestamps so does `pocket` from middle to courier (0.557). No interval is wholly over it, but eight of the nine scores are 0.5 or more, so a faint sign is likely.
Fetching ahead from guard to middle was high in 0.3 too (0.58). Its top feature is the quickest acknowledgement, it falls to 0.534 when blurred, and whole runs were told 11 times in 12.
In a fast start, fetching ahead scored 0.568 from middle to courier on key circuits, which carry none of it. That points at servers that share a core. No cause was confirmed, and nothing was changed.
Neither miss came back in [a larger recording](link-scores.md).
