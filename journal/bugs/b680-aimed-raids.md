# B680, B683 to B685, B1800, B1804: aimed raids (B684 is open)

**Found by** [an independent raid](../independent-raid.md), a model's. B1800 and B1804 are the two scenes that [were made easier](../spare-copies.md#a-full-fleet) and called faults of the tests. They are limits of the product.

## The scenes, restored

- **B1800.** In a full fleet, a file's randomizers have lost their spare copies. Among 300 servers it did not come in 60 s. With those copies it came in 18 s.
- **B1804.** A flood of reads pushes a stripe's copies out, and it is read again within a grace period, in which holders renew only once. It had 0 of 72.

Each has a small `known_bug_` test. The two old scenes are back as ignored ones, which have not been run again with 3,000 servers.
With 900, three of B1800's six files did not come, two of them for B680. B1804's three all came, in 19 to 41 s, so its scene does not fail at that size. Every scene now asserts that a raid ran.

## Attempts

Each was built, and ran in the simulator. Each stopped its raid, and broke something else. None was kept.

| Bug | Change | Gain | What broke |
|---|---|---|---|
| B680, B685 | Unless blocks come late, insist with busy holders for 0.45 s and not 3, and allow any number of detours. Widen a search each second, not every three | Six raids at once among 900 servers: 14 to 19 s, where two files had not come and the rest took 16 to 48 s. The second wave took 33 s, not 42 | `searches_do_not_feed_an_overload`: 0 of 80 fetches came, with 1,092 searches. Without it 31 came, with none |
| B683 | A keeper passes each new copy on to two more, whom the giver never calls | The tapped file came in 17 s | R2: the counts of spare copies showed which stripe was new. Three more tests, of room and secrecy, failed |
| B684 | Search for four wholly denied stripes in 10 s | 9 to 14 s, on 4 seeds of 4 | A made-up key starts a search. By reading, four such keys would also use the ration up |
| B1804 | Renew every 2 s | The stripe had over 48 copies again | By reading: any server could have a stripe renewed 150 times as often, and B683's tap would need no wait |

I guessed that the wider searches gave the first row's gain. Alone, they leave the same two files out. The changes for busy holders alone bring all six in 15 to 26 s, and the second wave in 23.

## B680's fix

By then it had grown worse: four of the six files did not come in the first wave. Which change did that is not traced.

A courier asked busy holders again for 3 s, or 5.5 s once their refusals made the fleet seem crowded, and did so again at each step of a rebuild. Now a client's read stops after 0.9 s if no block has come late, and at once if the stripe is already being sought. Holders that are truly busy send blocks late, and 0.9 s is their longest line.

All on one seed, with 900 servers:

| Stop asking | First wave | Second | The three tests of overload |
|---|---|---|---|
| As before | 2 of 6 | No | Pass |
| Only if the stripe is being sought | 3 of 6 | No | Not run |
| That, or after 0.45 s unless a quarter of the blocks are late | All, 19 to 32 s | 48 s | All fail: 2 of 80 fetches came |
| The same unless 8% are late | The same | 48 s | All fail |
| The same unless any is late, judged at the start | The same | 48 s | Two fail |
| The same, judged at each turn | The same | 48 s | One fails |
| **The same after 0.9 s** | All, 17 to 37 s | No | Pass |

Allowing more detours made it worse: two files did not come.

**What is left** is B685. The second wave's file still does not come, and a raider who also serves some blocks slowly gets the long wait back. So does a courier whose own line is uneven.

**Tests.** `raider::b680_…`, which fails on the old code, and `known_bug_b685_…`.

## What could not be fixed at 80%

**B1800.** A full fleet has a fifth of its slots free, which is 18 for each stripe. A raid can take all 24 of a stripe's columns, so nearly all of those would have to survive it, with no spy among their givers or keepers. More copies would cost saved blocks their room (SPARE4).

**That spare copies show a stripe as lately wanted** follows from the same shortage. With no rank for wanted copies, a file that several had read in a full fleet got 0 copies back, and two tests of `raids::room` failed.
Either the stripes that have copies follow demand, which the disks then show, or a new file in a full fleet has none (SPARE2).

## The fixes

**B1800, B1804 and B683** went with [the redesign](../spare-copies-by-timetable.md). Their `known_bug_` tests, which fail on 138353d5, are now ordinary ones. A tap that lasts for weeks still learns the keepers.

**B685** was not about busy holders. A trace of a file that never came showed a stripe with exactly 16 columns left. Each courier rebuilt it, in 4 s, and each reader's circuit had ended by then. Only a search left its blocks for the next courier, and none was needed.
A rebuild that is seen through now does so too. All six raids and the second wave came on three seeds of three, in 11 to 42 s. A raider who also serves some blocks slowly was not tried.

**B684** stays. A stripe that all its holders deny can be told from a made-up one only by asking keepers, and `a_made_up_key_starts_no_search_…` forbids that. A ration for such searches could be used up with made-up keys.
A noisy "I may keep some of it" would need nearly every holder to be asked, and gives the raider a short list.

Two more ideas for B684 were only calculated. A key could carry a proof that its stripes were sealed, which no old key has. Or keepers could check their own copies: at one question a second, one of a stripe's 72 keepers meets it in about 27 hours.
But each question shows the keeper, so each would first pass the block on twice, and a keeper would send 2 blocks a second for ever. It would also not help the first day's readers.

## B684: what a fix would take

Written by a model, for a second reader to judge. **No cheap fix exists, and two costly ones are not built,** so it stays a known issue.

If the raider runs all 72 holders, every honest server but the keepers has the same state as if the stripe had never been. So a courier must ask keepers, which costs about 12,000 calls among 3,000 servers: 167 holders each ask all 72 (C5).
Readers are anonymous and keys cost nothing. Any ration for such searches is thus used up by made-up keys, at a few reads a second for each courier, and a raider with 66 servers can do that. A ration would stop only a careless raider, and let anyone load the fleet.

What would work is evidence that the raider can neither forge nor erase:

| Evidence | Cost |
|---|---|
| The reader brings a proof of the seal | Every stripe's name in a key or index needs one. Old files have none, and a key would no longer fit a line |
| A third of the holders keep a filter of all stripes' names | 140 MB each at full size, and every seal is told to 667 servers. The filter must be rebuilt after a wipe, and defended against invented names |

A half measure is that a client insists once another stripe of the same stack has come. A small file then takes 198 servers to hide, not 66, which is still within a tenth of 3,000.

**In 0.8, then.** Tried: a ration of searches for wholly denied stripes, which made-up keys use up. Only calculated: the proof of the seal, the filter of names, keepers that check their own copies, and the half measure.
The proof changes keys and indexes and covers no old file. The filter is a new store that must itself outlast wipes and invented names. The half measure lets anyone who has one real stripe's name start a search for a made-up one. None was built, and `known_bug_b684_…` still shows the fault.
