# The history checker

## The problem

The simulator has no threads, sockets or files, and the other real-process tests trust `testnet census`, which does not know which
blocks belong to a saved file. I wanted a verdict that rests on what clients, disks and the kernel show.

## Choices

| Question | Options | Chosen |
|---|---|---|
| When to judge | Assert while running; or record, then judge | A record. It can be doctored to test the judge, merged from several machines, and judged again after the judge changes, which happened four times |
| P1 | The census; the client's `check`; or each key's stripes against every disk | The last. The census cannot see a saved stripe that vanished whole, and `check` believes the servers |
| P1 before repair hides a gap | Read often; or stop the world | Both. Every process is killed as a key is returned, and after a power cut the disks are read before any server starts |
| P6 | A SOCKS5 proxy, packet capture, or the kernel's counters | Counters: they need no change to the client's path and cost little beside 1,000 servers. They see only rates; fine timing is the observer's job |
| Founding on several machines | The operators' commands, as `scripts/fleet.py` does; or keys from one seed | A seed. The machines exchange nothing, and it takes seconds. `fleet.py` also gives each machine one house, where I wanted any machine to be a tenth of every house |

## What it found in the product

- A client that the guards refused waited the whole 60 s before saying so: 190 refusals took up to 61.4 s. `client start` now gives up
  after 10 s of refusals (`51ce7f4`).
- By reading, not by a run: a silent guard kept its place among a client's 8 for ever, and stewards were told that they need not revoke
  it. Once half of all guards ever admitted had left, 1 new client in 256 would be offline for good. Letting clients skip silent guards
  would let an attacker walk them off their list (R9), so stewards now revoke a server after 30 days (`d20bc5c`). A review of
  that found that the tally did not count a revocation as a silent vote. With one steward of three down, the first to revoke a dead
  server made it present again. It now counts.
- On `38117a9` all three capped cases stopped while filling, with "the network is full". Their files need about 60% of the room for publishes, and
  fitted before there was a handover. With 5 minutes of grace a loan lasts up to 225 s, but a publish gives up after 60 s without progress, and then
  reports `Lent` as "full". The simulator's test of that wait has 20 s of grace. On 12 servers the 16th file of 2 MB was refused after 63 s, and 4 more
  fitted after the handover. The product is unchanged, and the limit is in the docs. The cases now fill in three rounds, with the same data and disks.

No run showed a wrong byte, a lost block or a failed fetch.

## Where the checker was wrong

- **Flattering files.** A quarter of each file was text, so that missing encryption would show. Then admitted readers got 127% of their
  lane: the text was compressed. Files are now random, with a marker every 4 KiB.
- **P6, three times.** I never widened its 5%.
  1. After a guard's fault a reader has more or fewer warm links, each a sixth of its uplink. Rates are now compared at one count of
     links. My first rule for the count itself, equal means, failed a reader that was idle for 7 s after a blackout; every change in
     its links followed a fault. It now looks at the moments when transfers start and end.
  2. At 1,000 servers a reader "sent" 7% more when busy. The machine was saturated, one look at the counters took seconds, and single
     windows showed rates that the lane cannot send. Looks of over 0.2 s are now left out, and the same record gives 2.0%.
  3. A review showed that a link which opens late in a transfer would pass. The rule for it flagged 5 of my 14 records, so I
     tested for a real leak. Links opened in 5.4% of busy seconds and 4.2% of idle ones, but faults make fetches longer. Comparing
     clients within the same second, busy ones opened 1,055 links against 1,044 ± 13 expected. With no faults, none opened in 1,100
     client-seconds. The rule now applies only a minute from any fault, so in practice to `crowd`.
- **P6, checked by someone else.** The first two changes stand. Faults do change the count of links, and one look at the counters
  serves every client, so leaving out the slow ones (up to 19% at 1,000 servers) favours neither side. The third left two holes: a link
  seen in only one look was in no window, and no raid had a calm minute. Doctored records of both passed. Openings are now counted in
  every look, and the same-second comparison is part of the judge. It puts all 15 earlier records within 1.5 standard deviations.
  Two of the five runs on `bc10e16` were about 2 above chance, and the five together 1.8. A guard's fault both opens links and lengthens
  that client's fetch, which pushes the count that way, but nobody has shown that it explains all of it. On `6d632b3` every run was within 1.
  A link that lives for under a second can still fall between two looks.
- **P6, a fourth time.** Two of 24 full-network runs failed because one client's count of links "followed demand": one on 3 moments, the other on 7.
  Over those 24 the count was lower when busy at 252 moments and higher at 205; over all 30 records, 297 and 240. That is over 2 standard deviations,
  so it needed a control. Pairing each client's links with the transfers of *another* client of its run gives the same tilt, 3,088 to 2,618, and
  fails as many clients: 24 of 3,960, against 2 of 360. Of the 537 changes, 531 came within 15 s of a fault or a mend, and `crowd`, which has none,
  shows no change at 70 moments. So the test was wrong.

  `4259394` judged clients with under 10 moments only by lane, but those are 221 of 360. I planted a link that follows demand in the 24 records:

  | Rule | Caught in one client, of 288 | In a lane or all, of 96 | False alarms in the control, of 3,960 |
  |---|---|---|---|
  | Each client's median | 284 | 96 | 24 |
  | `4259394` | 109 | 96 | 0 |
  | Now: also if at least 3 moments, and two thirds, agree | 277 | 96 | 2 |

- **Handover in a full network.** The verdict excused a missing house only after a refused publish. So 2 of 6 full-network runs at `828855e` never
  ended, although every block had 3 copies in 30 s: the loss had filled a house. `f96971e` then excused too much, a whole house once 10 of its servers
  were full, and `622b468` tightened that. Another 24 runs at `f96971e` all healed in 24 to 31 s. Looking for the cause found the bug fixed in `116cc4a`.

  I took the guards' copies out of those 24 records. With all of them gone, the three rules in turn caught 2, 24 and 24. With one file's gone, they caught
  2, 3 and 5; one of the first rule's 2 fails the sound record too. The guards there are nearly all full, so the excuse covers almost anything. Only a judge that knew the ring could do better.
- **`repair.py full` counted blocks that nobody saved.** On `38117a9` its first run never healed, with 5 blocks short, and so did 4 of 18 more that I ran to find
  the cause. In those 4 every saved block had 3 copies. The short ones were 5 to 24 blocks of one refused upload, still staged, which repair passes over for an hour.
  The case now counts saved blocks, and allows no more short ones than are hidden. It passed 20 runs, 10 of them with a draft that also counted unwritten columns.
  With the stewards killed, so that nothing is repaired, it fails.
- **A swapped program.** In one 60-server run six publishes failed with "the client does not answer". I had replaced the program under
  running clients, across a change to their status message.

## Can it fail?

`scripts/history/test_judge.py` has the doctored records. For the recording side, a build with no flush in the store broke P1 for 14 of
14 keys after one power cut, and the search of a store found a planted marker and 200 planted zeros.

## Every run

Added wait with servers down, in seconds. The first of each kind used the compressible files, which understate it.

| Run | p99 | Worst | Note |
|---|---|---|---|
| 300 servers | 0.68; 1.11; 1.64; 1.39; 1.16; 1.01; 2.44 | 2.7; 3.7; 2.3; 3.8; 7.3; 3.8; 4.0 | |
| 1,000 servers, 8 cores | 10.8; 7.9; 9.5; 2.7; 3.1; 4.1; 5.6 | 19.6; 16.5; 19.7; 8.8; 5.4; 13.9; 15.6 | In the second, roster changes left no idle processor for up to 25 s, with 3,000 threads waiting. The fourth came after `e87bc1d` spread that work |
| 1,000 servers, 32 shared cores at a load of 74 to 85, three raids | 2.7 | 9.2 | Random files. Repair took 140 s, probably because stewards wait 2 minutes after a start |
| 60 servers, all faults | 3.7; 3.9 | 6.2; 7.4 | Random files |
| 60 servers, filled | 5.2; 2.2; 3.9; 1.3 | 5.4; 6.8; 5.3; 1.7 | Random files |
| Ten machines | 3.5; 3.3; 2.1; 2.7; 1.8 | 4.6; 4.5; 2.4; 4.1; 3.3 | Beyond a tenth down, the worst added wait was 21 s and the slowest publish 40 s |

On `38117a9` each case ran once, and kept every promise.

| Run | p99 | Worst | Note |
|---|---|---|---|
| 300 servers | 1.24 | 1.7 | 32 cores, at a load of up to 41 |
| 300 servers, on 4 cores with 4 busy loops | 1.46 | 2.7 | To see whether work that gives way is starved. Repair took 33 s against 31, and `refill` reached 584 Mbit/s there |
| 1,000 servers | 2.90 | 6.2 | 32 cores, beside the three capped cases |
| 60 servers, filled | 2.36 | 5.8 | |
| `handover` | 2.61 | 2.8 | |
| Ten machines | 2.85 | 3.4 | One or two publishes were running at each power cut |

`crowd`, `thrice`, `disks`, `outage` and `storm` passed once each. In `disks`, rot took 7.2 s to heal after a restart and 18.5 s in a running guard, against
at most 3.3 s and 7.9 s on `6d632b3`. The machine was busy and the limits are 15 s and 80 s; I did not look for the cause. The capped cases, on their second start,
took 20.3, 24.5 and 15.7 minutes, against 20.4, 25.5 and 15.0 before.

## Version 0.3: feeds and allowances

The runs above are of 0.2 and earlier. For 0.3 the load gained rationed passes, killed publishes, a thief, three posters, four followers and the
`pocket` lane, and the faults gained a process that runs a twentieth of the time.

| Question | Options | Chosen |
|---|---|---|
| What a pass stored | The client's own balance; or the sizes of the files that got keys | Sizes, over all homes with the pass. The balance only says what one try was charged |
| Raids on several machines | One machine that tells the others; or one seed and one clock | The seed. Each machine draws the same raid and does its part, so a cut cannot stop a fault from ending |
| When an entry is late | A fixed time; or the promise for a file, plus the feeds' turns | The second, counted from its edition, and again after any outage of over a tenth that meets it |

### What it found

- **A short blackout threw tokens away.** Two racing posts paid 4 and 3 tokens, for 2 pages and 1, when every server restarted under them. A witness that has just started
  signs nothing, so every token looked bad, and each stripe in flight could give up four. With 28 in flight that is a fifth of a month's allowance. A client now gives up
  one token for ten that work, or every 10 s (`fac11d5`). A token that was shown for one stripe cannot serve another, because its witnesses could link the two.
- **A small file paid twice.** All 4 files of one stripe that were killed after paying paid again. I blamed the 100 ms in which the client has finished and the
  command has not yet printed, and fixed that first. The new test still failed: such a file had no checkpoint at all, since before tokens it had nothing to resume.
  Both are fixed in `7cf07a6`. The excuse for a token lost in a fault hid three of the four, and only the one in a calm moment was reported.
- **The remains of an upload starved repair.** In seed 1007955 of 10,000 new ones, a holder lost power during an upload, which made its unsaved copies permanent. It offered them for ever,
  2,931 pulls in half an hour, and nobody admitted them. They took its turns and the receivers' last slots, so two saved blocks that only it had stayed at one copy. A rejected
  block now counts as a move for 10 minutes, and the seed heals in 24 s.
- **That fix uncovered another.** The test in which a rogue tries to fill the repair reserve began to fail. Its real blocks had been starved by its invented ones, and now went into the reserve as
  fourth copies. A holder now asks who has a block before it uses the reserve (`aacf253`). The test is unchanged.
- **Not fixed, and not explained.** The last `ambush` run broke R22. A file of 16 stripes paid 5 tokens, was killed, and paid 15 more while 6 of 40 holders were frozen; another paid 2 and 16.
  That is more than silent witnesses may cost. I suspect that a resume counts a randomizer with silent holders as gone, and makes a new stack: `can_seal` wants 3 copies of 12 columns, which about one stripe in ten lacks with 15% of the holders down. Three earlier runs of the case kept R22.
- **Not fixed.** In two seeds both couriers say "full" to everything, and the publish fails with that reason. Waiting for a third would make every true refusal take a circuit's life.

### Where the checker was wrong

- **Too short a run.** A build whose witnesses sign for any number of stripes passed R22, because the thief's only try came after the blackout, which excuses it. R22 now
  counts as untested without an earlier try. A longer run then caught it, and both caught a planted file of follows.
- **P6, for a reader whose guards failed twice in a minute.** It "sent" 7,434 B/s busy and 4,053 idle. In 5 of its 13 usable busy seconds a new link was opening, at the higher rate that the protocol
  states. Those seconds are now left out of the rates on both sides. My first version also left them out of the count of links, which failed a sound record.
- **P6, in the first trial of the several-machine commands on one busy machine.** Three clients received 6.5% less when busy. For 20 s their guards fell behind, for idle clients of the
  same guards too, which lengthened the transfers. The script had started all 60 servers in one session, which Linux schedules as one program, at a load of 120. Each now has its own.
- **No evidence.** At that load, a look at the counters took over 0.2 s, and P6 had no windows. The runs now have a network namespace of their own, or a machine.
- **R19 on `pocket`.** On 20 machines a story of 10 KB was not ready after 270 s. The feeds posted about all that half the lane carries, and the follower fetched the newest first, without a pause.
  The judge now adds the lane's time for the stories that came first. The limit for listing an entry is unchanged.
- **The simulator's R17.** Three seeds "reclaimed a sealed copy". Each was a surplus copy, removed on a proof from a server that was wiped a moment later, with a look at the disks in between.
  Such a copy now counts for 2 s, and the three replay with the same digests.
- **Disks that I did not read.** The second run on 20 machines first failed P1 and P7, because the reading after the last loss left out the two lost machines. Their disks, last written
  110 s before the loss, had the missing copies.

### Every run

Added wait with servers down, in seconds.

| Run | Commit | p99 | Worst | Result |
|---|---|---|---|---|
| 60 servers; full; 300 servers | Before `fac11d5` | 1.6; 2.8; 1.4 | 2.6; 6.2; 5.4 | R22 failed in the first and the third |
| Full; `ambush`; 60 servers as ten machines on one | `7cf07a6` | 4.5; 2.3; 5.0 | 5.5; 8.7; 5.5 | Kept |
| 1,000 servers | `8955571`; `8d84ae1` | 4.5; 4.6 | 6.2; 8.9 | Kept |
| 1,000 on 20 machines | `47bc068`; `8d84ae1` | 5.3; 4.5 | 14.6; 6.0 | Kept, after the two corrections above |
| 300 servers | `47bc068` | 3.5 | 8.8 | Kept, as were the full network, `ambush` and `crowd` |
| Full; `ambush` | `8d84ae1` | 4.1; 3.7 | 6.1; 6.9 | Kept, as was `crowd` |
| 10,000 seeds | `47bc068` | | | 6 failed |

`measurements-0.3.md` has the runs of `8d84ae1` for its last two columns, and of `aacf253` for the rest and the seeds.

## Version 0.4: fast starts, kept stories and spending

The load gained readers and followers with default settings, visitors who keep their stories and open them offline, killed posts, and a reporter whose client is killed.
Killed publishes had rarely paid by then (0 to 2 files in a run), so the kill now also comes just after the first token (6 to 17).

| Question | Options | Chosen |
|---|---|---|
| The twins' guards | Each its own; or copies of one home | Copies. A guard that misses a tick then misses it for both. Raids spare those guards and hit the rest of their paths, so the judge needs no excuse |
| "The same in every second" | Equal counts; or within the range of the other's three nearest seconds, and 1% in all | The second. Twins start a moment apart, and a look can fall on either side of a tick |
| Whether a start was fast | `client status`; or the kernel's counts | The counts, which tell only on `reader` and `pocket` |

### What it found

- **A busy client heard no news.** The busy twin on `desk` listed no entry in 195 s. The request for all feeds' notices waited for padding on a steady circuit, while ten feed circuits were idle.
  During a fast start it now gets a fair share (`4c88baa`). A steady client whose fetches fill its lane still gets no entry until they end, as in 0.3.
- **A fast start's stated cost is its own link's.** With the steady link, the twins moved 205 MB on `reader` and 11.4 MB on `pocket`, before TCP and IP headers.
- **The simulator's twins agree only on some seeds.** On seeds 2 to 9, five pairs differed, and so did two idle twins on the same five. The cause is a race in the first two seconds, not demand.

### Planted bugs

| Build | Verdict |
|---|---|
| 60 more bytes in each fast batch, once a client has published | R7: the twins' uplinks differ by 2.5% |
| A fast start after one grace period, eleven times a day | R23, 12 times in `returns` |
| A publish ignores its checkpoint | R24, 14 times |
| Stories are not written to their file | R21, at all 9 offline starts |

### Where the checker was wrong

- An opening link on `pocket` passed for a fast one, and newcomers whose links nobody watched "got no fast start".
- It counted the steady link in a fast start's cost, and took its own upper bound on a file's stripes for the price.
- **P1 and P7 on seven machines.** Three blocks had two copies in one reading. Each lacked the copy of a server that had returned 2 to 4 s before its machine was read, and had it in the next reading.
  Other machines were read up to 15 s later, so I take it that the stand-in's copy had gone by then. The record cannot prove that. Disks are now read twice after a raid.
- Its rollbacks were not flushed, so a later power cut damaged 26 saved rosters. The servers fetched them again.

### The first check of 0.4

All on `b68d959`, once each. `ambush`, the full network, `crowd` and `returns` kept every promise, on a loaded 32-core machine. Neither run of 1,000 servers passed, and neither was repeated.

- **P1 in both, and P3 on nine machines: a publish ended with neither a key nor a reason.** The check killed the busy `reader` twin's publish of 100 KB at 300 s, and on nine machines its second try too.
  Three earlier runs took 134 to 143 s, while fetches still used the fast link during a publish. With no faults, on 30 servers, it takes 136 s idle and 254 s beside three fetches.
  Idle on the nine machines it took 139 s. The twin changed guard twice in its first try and several times in its second, which loses an upload of about 100 s. So it looks slow, not stuck. Its progress showed 0 B after 109 s.
- **R7 on nine machines.** Both `reader` twins left a guard that no fault had touched, around the second raid, the idle one 10 s before the busy one, and each went back 60 s later. Their totals differed by 0.24%.
  The guard's machine may have stalled, or its paths were down. The record does not say, and so does not rule out demand. The `pocket` and `desk` twins' totals agreed within 0.03%.
  On seven machines with an older build and no fault during the fast start, all three pairs agreed in every second.
- **R7 on one 32-core machine.** No pair showed a whole, busy fast start, which counts as broken. The record was not kept. Looks at the counters may have been too slow to count.

The steady added wait with servers down has a longer tail than 0.3's: p99 8.2 s against 4.5 on one machine, and 16.8 against 4.5 on several. The load is larger, and the several machines had 54 cores against 120, so the runs do not compare directly.
A new network of 1,000 servers keeps 8 cores busy for 45 s after `testnet up` returns, probably taking seats, and its stewards may not answer meanwhile.

### Making the record sound at 1,000 servers

- **Why one machine gave no twins.** `ss` walks every socket of the machine. With the 277,000 of 1,000 servers it took 0.19 s on an idle machine, and the judge drops a look of over 0.2 s.
  The tap now copies each client's own sockets with `pidfd_getfd` and asks for their `TCP_INFO`, from a process of its own that goes first. A look takes about 17 ms.
- **Why stewards did not answer.** I had blamed the founding. It is a network's first rationed pass that makes all holders take their seats: 540 processor-seconds at 1,000 servers. The check now issues a spare pass first, and waits.
- **Causes.** The record now has each client's own count of why it left a guard, the packets that reached each link out of order, and each machine's idle share, timer lateness and dropped packets.
- **New checks.** R8, R15 outside the servers' logs, and that no server ends by itself. R15's first version failed a sound run, on the summary that a post prints before its error.

Changes that had followed failures were reviewed:

| Change | Verdict |
|---|---|
| A fast start's cost counts only its link | Loose: it added 1%, and missed a second fast link. Now every fast link's whole life counts, with no margin |
| A quoted cost may be any that the size allows | Loose by a stripe, for a size near a boundary. A saved file must now pay no less than its quote |
| Disks are read twice | Loose: two rounds 12 s apart were merged, so repair could hide a shortage. Each is now judged alone, with 3 s between its two passes |
| The simulator's excuse for a starved client | Loose: any guard that it had ever used counted, and so did a missed tick. Narrowed in `60e1913` |
| The grants game, scored by release | Loose: a shift of 15 s passed. It hid a post that took 83 s with a grant and 92 s without, for a reporter who follows a feed. Fixed and tightened in `fd94b83` |
| Smaller simulated disks; nine slow tests left to CI | Sound. No assertion changed, and CI turns on all features |

One build had five planted bugs, and one server was killed unnoted. All six were caught: 60 more bytes in a fast batch after a publish (R7), 200 more in every one (R23, on `pocket`),
a connection to a middle (R8, R21), missed ticks made up after a pause (R8), a file's name in an error (R15), and the server (P7). A ninth guard, a wrong lane and an underpaid file were planted only in records.

### The early runs

The several machines were virtual, in three sites 80, 100 and 150 ms apart with 0.2% loss. Clients had a site and a machine of their own. Waits are steady ones with servers down, in seconds.

| Run | Commit | p99 | Worst | Result |
|---|---|---|---|---|
| Full network | `2a9c1d4` | 3.4 | 28.8 | Kept, but for R15's first version. The machine was at a load of 50 |
| 1,000 on ten machines of 8 cores | `2a9c1d4` | 7.2 | 11.1 | **P1, P3:** the busy `reader` twin's publish passed 300 s twice, before parcels. **R7:** one second on `pocket` |
| The same | `c5e64c8` | 4.8 | 7.9 | **R7:** the idle `reader` twin changed guard. The busy one's publish took 123 s |
| 1,000 on one machine of 8 cores | `2a9c1d4` twice; `c5e64c8` | | 90 | Two ended at the first pass. I stopped the third in its raids: timers were up to 2.7 s late, and 37 of 83 looks were too slow |
| `ambush`; `crowd` and `returns` | `c5e64c8`; `79e2008` | 2.9 | 4.9 | Kept |
| Full network | `40939ca` | 1.4 | 19.5 | Kept |

In both runs on ten machines the raids began about 70 s after the twins, not 40.

- **One second on `pocket`.** The idle twin received 8 batches and then 13, with two packets out of order in the first second. The kernel counts bytes only once they are in order, so the test was wrong for a line that loses packets.
  Such a second now passes if the kernel saw the loss and the two seconds add up (`85141b3`).
- **Why twins change guard.** When the stewards' drop of a raid's victims reached the fleet, all ten machines went from 15% to 80% or more busy within a second, and about half of all clients lost packets at once.
  No timer was over 40 ms late. One machine's outgoing queue had dropped 3% of its packets by the last raid. Three twins called their guard silent and left, and the busy `reader` twin stayed. So the cause was the line, not demand.
  The failure on nine machines came at the same raid.
- **The long tail** came at the same moments. After one drop each holder made about 1,100 calls and 290 new connections in 45 s, for a second of processor time. That is the product's work, but it only hurts
  where 100 servers share 8 cores and one queue. `ea227fd` spreads it over a minute.
- **An excuse that was refused.** I wrote one for a twin that leaves its guard while a third of the other clients lose packets. It made that run pass. A review showed that it would also excuse
  a busy twin that leaves alone, which is the leak itself, so it was dropped. The product was changed instead, and the later runs have twenty machines with the same cores in all.

### The last runs

Each ran once on each commit, but for the last row. All but one kept every promise that they test. The raids on twenty machines began 41 s after the twins.

| Run | Commit | p99 | Worst | Note |
|---|---|---|---|---|
| `ambush`; full network | `8e0f6f9` | 4.1; 1.7 | 4.9; 11.4 | 6 cores each. `crowd` and `returns` shared 6 more |
| 1,000 on one machine of 32 cores | `8e0f6f9` | 5.1 | 24.5 | Beside builds. It was full 15% of the time, with timers up to 1.2 s late |
| 1,000 on twenty machines of 4 cores | `8e0f6f9` | 4.1 | 4.4 | All their queues together dropped 161 packets. The busy `reader` twin's publish took 115 s |
| `ambush`; full network | `c41742b` | 1.5; 1.6 | 2.6; 2.3 | With `crowd` and `returns`, as above |
| 1,000 on twenty machines | `c41742b` | 3.6 | 4.8 | That publish took 111 s |
| 1,000 on one machine | `c41742b` | 8.1 | 9.4 | **P6 and R7 failed.** Full 14% of the time, with timers up to 1.2 s late |
| The same, with priority for the twins' guards | `c41742b` | 7.3 | 11.8 | Kept, with and without the change to P6. Full 19% of the time, with timers up to 0.7 s late |

- **P6.** A steady `pocket` client received 7.6% less when busy. Five of its 13 busy windows fell in the 36 s for which the test had slowed its guard, which R7 allows. The judge now leaves out such windows on both sides (`70612b7`).
  The same record then keeps P6 for 14 clients, within 0.4%. That client has too few windows left for its rate to be judged.
- **R7.** After the fourth raid the machine was full. Both `reader` twins received 77 to 79% of their fast rate while they sent 96% or more of theirs, so it was the guard that missed ticks. The limit for stepping down is 85%.
  The busy twin stepped down and the idle one did not, and their totals differed by 14%. The comparison needs a guard with no fault, so the twins' guards now go first on one machine. The twins themselves do not.
  One event cannot show whether being busy tipped it. That needs many pairs of twins behind a guard that is held near the limit, and was not run.

On twenty machines the tail is 0.3's again. On one it is still 5 to 8 s, against 4.5, with the processors full for a seventh of the time or more. The spreading and the smaller machines came together, so the runs do not say how much each gave.
After a power cut the servers' earlier logs are gone, so on several machines only the later ones were searched.

```sh
# On each machine, with a machine listed once for each 20 servers. Leave out --place and `start` on the clients' machine.
target/release/examples/evidence found net IP... --place N --seed WORD --servers-each 20 --capacity 24MiB
scripts/check_history.py watch part-N.jsonl &
scripts/check_history.py start net
# On the clients' machine. `spared` prints the twins' guards after about two minutes.
scripts/check_history.py load load.jsonl net --servers 1000 --until END &
scripts/check_history.py spared load.jsonl
# On the others. Then `note` each fault of a whole machine, and `read`, `recall` and `judge`.
scripts/check_history.py strike part-N.jsonl net --servers 1000 --at FIRST --spare GUARD...
```

## The results of 0.4 and 0.5, side by side

The virtual machines had 6 cores for 60 servers, and 32 for 1,000. The twenty, of 4 cores, were up to 150 ms apart with 0.2% loss,
and also cut off, slowed and left without power.

| | `ambush` | Full network | 1,000 servers | The same, again | 1,000 on twenty machines |
|---|---|---|---|---|---|
| Keys, all with 3 copies | 85 | 62 | 106 | 109 | 211 |
| Fetches and opened stories, all exact | 1,491 | 4,449 | 3,654 | 3,544 | 7,275 |
| Steady added wait with servers down: p99 / worst | 2 / 3 s | 2 / 2 s | 8 / 9 s | 7 / 12 s | 4 / 5 s |
| Three copies again within | 27 s | 26 s | 49 s | 56 s | 53 s |
| Tokens lost with up to a tenth down | 0 of 128 | 0 of 88 | 0 of 263 | 0 of 213 | 0 of 560 |
| Idle and busy twins differ by | | 0.03% | 14% | 0.05% | 0.05% |
| Promises broken | None | None | **P6, R7** | None | None |

These runs were of 0.4. `crowd`, `returns` and 10,000 simulated scenarios kept every promise. In the failed run, the test had slowed one client's guard (P6), which is now excused.
The twins' guard was starved, and only the busy twin stepped down (R7). That guard now has priority, and `scripts/starved_twins.py` judges starved guards over many pairs.

On 0.5, one run of `raids` with 60 servers kept every promise, over 70 keys and 5,459 fetches. Two of 10,000 new scenarios broke a promise: one publish failed (B451), and one fetch took 61 s (B452).
