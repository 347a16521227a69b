# Tests, checkers and promises that changed in 0.8

A second model reader, which wrote none of the changes, compared them with 0.7 (138353d5). **It read the diffs, up to 3ea4569e and two later changes to tests, and ran nothing.** New tests are listed only where they replace one, or were eased after failing.
A † marks what the change's author had not listed.

## Looser

| Change | Why it is looser | The smallest change that makes it as strict |
|---|---|---|
| **R14** now allows each copy's round, and the server's place in the timetable | A copy's round was allowed for. But the bookmark also has three kinds of date: the last run, to ten minutes (`steady_date`), and, exactly, the upgrade (`undated_until`†) and up to three losses (`ahead_until`†). R14 still says "no times" | Round the three to a day, and name them in R14 |
| **R2** has two new exceptions in the threat model: three days after an upgrade, and up to 4% after small losses | R2 was not to be reworded, and a label of 0.7's kind shows that its block is old. It gains elsewhere, since 0.7's exception for every fleet over half full is gone. But its test has a fleet about a quarter full, with no loss | List both as a known issue. Run `secrecy::guesses` at 55% too, where third copies are evicted |
| **C8** binds only a *running* keeper | A restart gives each operator a fresh share (B3161). Two copies of every block do not need that. The unit test `a_giver_has_only_its_share_…` is gone† | Take "running" out, and pin B3161 with an expected failure: give, restart, give again |
| **SPARE1:** lost copies were "given again once repair is done" | Now only once 4% of the ring is lost†. And a restart can leave a block short for 27 days, where it was half an hour (B3160). The page's "Reads and restarts change nothing" is untrue | Correct that sentence, list the small losses under what defeats them, and pin B3160 |
| `known_bug_b551_…` became an ordinary test | Its fleet went from 72% full to 55%. At 72% it still misses 40 slots on two seeds of five, and an upgrade can bring such a fleet | Keep the old one as an expected failure, with `LEFT_BY_0_7` |
| `on_average_a_long_flood_…` was left alone† | Its floor is from before the fix: 20 slots on average, and up to 15 blocks short. So nothing holds the gain at 72% | Ask for 34 slots and no block short, as measured |
| `known_bug_b683_…` became an ordinary test | The raider taps for eight minutes, in which the timetable gives almost nothing. A tap of 27 days still learns every keeper, and has no test | Add an expected failure whose tap spans three rounds |
| `b1800_unread_files_…_3000_full_servers`† | It fails (B3162), but is only ignored. Its twin in CI has 2 MB, not 20 | Name it `known_bug_b3162_…`, with `should_panic` |
| `upgrade.py`: disks of 64 MiB became 96, and then 112 | The second step followed a failure of unknown cause, and a repeat that passed. A lost token would have looked the same. Scaling gives 93 MiB | Go back to 96, fill a few stripes less, and explain the refusal, which it now prints |
| `passes::slow_lines`, which is new | Eased after it failed: twice the time to clear, a queue of 128 KiB for 1 MB, and the visitor on 150 kbit/s dropped. The first has a reason. The second hides a wrong verdict, on lines of 350 and 400 kbit/s | Keep the queue of 1 MB and the visitor as expected failures of B3012 |
| `resume_lane_if_asked` in the browsers' harness | It presses the new answer wherever that shows, so a page that asked on `reader` too would pass | Assert there that the lane on offer is not `reader` or `pocket` |
| `a_giver_writes_only_its_bookmark_…` | It was exact bytes, and now allows over 100 pages, wherever they land. It also clears the bookmark by hand† | Assert that the only page to change, beside the copies' slots, is the second header |
| **B2004's rule:** the tenth leaves out servers that are away, and so does `reaches_enough` | Looser in its words, and needed for B3011. An outage alone still counts for three days, and `standings::b2004_…` holds that. But no test raids a fleet whose away servers have just returned | None to the rule. Add that case to `repair::uneven` |

### What was then done about them

| Change | Now |
|---|---|
| B551's test, `resume_lane_if_asked` | **As strict again.** The old scene is an expected failure, and the harness asserts the lane |
| `passes::slow_lines` | The queue of 1 MB is an expected failure. The visitor on 150 kbit/s is still left out |
| R14 and C8 | **Their words are as strict again, and the product breaks them.** B3280 and B3161 are known issues, and neither has a test |
| R2 and SPARE1 | The gaps are now stated, as B3280 and under what defeats spare copies. No test was added |
| B683's tap, B3162's test, the floor of `on_average_…`, the disks of `upgrade.py`, the bookmark's test, and a raid after away servers return | Unchanged |

## Looser, as the design allowed

| Change | Note |
|---|---|
| OPS3: publishes stop at 55%, not 80% | The judge's `PUBLISH_FILL` and its tests follow |
| Disks of most tests and scripts grew by 80/55 | Publishes have the same room. Repair in a fleet that *publishes* filled now has 45% free, not 20%: `one_house`, `uneven`, and the stories `Flood`, `Lopsided` and `LooseCables`. Only tests that plant blocks, and `upgrade.py --overfull`, still reach 80% |
| `upgrade.py` fills 55% of the old room, not 80% | `--overfull` keeps the old fill, but cannot expect a post amid the upgrade. Run both |
| `raids`: full fleets are 55% full, and files are published at 27%, not 40 or 56† | The rest is planted afterwards, so the files' copies are still the oldest. `spare_copies_cost_saved_blocks_no_room_…` plants 35% of 58 slots for 50% of 40† |
| Deleted: `a_file_gets_spare_copies_back_…`, the measurement `a_full_fleet_keeps_…`, and the ledger's `a_full_keeper_has_…` | Reads no longer give copies. `b1804_…` keeps the check of R14 |

## As strict

| Change | Why |
|---|---|
| C5, C6, C7, SPARE4, and C8's favours | C7 only adds an order. 104 favours are the old 8 and 96 |
| `b1800_…` (two), `b685_…`, `b2701_…` and `b22_…` became ordinary | The same assertions. B1800's scene restarts and floods where it removed copies by hand. B22's has never run |
| `b2700_…` became ordinary | The same seed, which had already stopped showing the bug. So only `repair::old_proofs` guards it |
| `known_bug_b1804_a_tenth_…` merged into `a_tenth_of_the_fleet_is_taken_in_waves` | Now full and flooded by default, with no readers to restore copies |
| `a_publish_that_fills_…` became `publishes_that_fill_…` | Every stripe keeps 48, where one file kept 90% of 72. Its sum over a stripe would not see one block with none |
| `an_operator_that_gives_invented_…` | Eight rounds for 24 tickets, and the same limit |
| `while_a_public_holder_serves_…`, `repair_takes_no_longer_…`, R2's control, B682's unit test | Rewritten for the new calls, with the same limits |
| The raider hears `Give`, not `Offer` | That is the call that now shows a keeper |
| `passes::circuits::fields` leaves out a `Second`'s server | As for `PickVia`, and `gangs::seconds` checks the draw |
| The planted bug `SealsInNameOnly` forges the second too | The checker is the same, and must still catch it |
| `known_bug_k1_…` waits for a lasting courier | It keeps an open bug showing |
| `one_house`: "nothing uploaded" goes by `holder_published_blocks` | It counts each block that a publish wrote. The census also counted moves |
| `feeds::starved` has 2,910 slots for 2,000 | The same scaling |
| Tests of the carrier, `tenth` and `gathering` moved, and helpers of `plan.rs` and `rogue.rs` changed | No case or answer changed |
| `stories.py`: "New" for "Read", and "None is known to be new" | The old words were B3006 and B3009 |
| `articles.click` pauses in WebKit | Other browsers do not pause |
| `upgrade.py` expects one point for the guard that lists a port | It applies anew, and has no disk |
| The index's mark is 2, in the docs' example | A test holds that mark 1 is not believed |
| The check for details has 10 s for each MB, not 1 | It now draws pages. Secrets keep their limit |
| The simulator's `PACKET_TRACE`, task order and separate random numbers | Off unless asked for |
| The simulator's tests have a feature for each area | All are on by default, and `.ci/run` has `--all-features` |
| `known_bug_b2063_…` became ordinary | The same 18 seeds and limits |
| `a_new_network_is_seeded_…` allows 24 MiB, not 16 | That is still the server's capacity, now by one constant |
| `heals_beside_visitors` has 3,782 slots for 2,600 | Scaled by 80/55. It measures ports, and its blocks, ports and times are the same |
| `nine_publishes_…` waits until seals have shown all three stewards' keys | Its scene now happens by design, where it did by luck. Seeds and assertions are the same |

## Stricter

| Change | Why |
|---|---|
| R3, R23, C3, C4 | A second seal, booked visits, fresh words before an erasure, and no keeper in memory |
| `b1804_…` | It adds restarts, and that no copy changes. It lets one block in twenty have one keeper, where the page says two for every block |
| `feeds::repeats`: B2520's expected failure became two tests | The same scene and assertion, and the number is now checked. A narrower expected failure pins the rest |
| `passes::circuits` watches `second` too | One more errand that only lasting circuits may see |
| The errands' pinned layout and fuzz corpus, two tests of the index, and two of the page | Each gained a case or an assertion |
| `.ci/run` | Its steps moved to `.ci/steps` unchanged. It adds JavaScript's lint and WebKit |
| `known_bug_b2660_…` became ordinary | It asks for both cases, where one was enough |

## Three cases that became expected failures

Each failed on its own seed once the simulator's runs had shifted, and attempts to fix the system failed. Seeds and limits are the same, but the cases no longer have to pass, so all three are **looser**.

| Case | Now | Why |
|---|---|---|
| `b825_…`, `reader` with stalls of 2 s | `known_bug_b825_…` | [0.7 fails it on 9 of 12 other seeds](bugs/b825-a-start-after-lost-middles.md) |
| `a_mix_of_sizes_…` on 60 servers, and `a_crowd_leaves_…` | `known_bug_k1_…` | [B3102](bugs/b3102-last-room-after-second-seals.md), which may be a regression |

**All three were looser, and are restored.** They are ordinary tests again, with the seeds and limits of 0.7. B825 also has to pass on eight seeds now.

## From dd752e77 on

Another model reader, which wrote none of these changes either, **read the diffs up to 5fd4e24c, and ran nothing.** [The last table](#what-became-of-the-looser-ones) says which of the looser ones were restored.

### Looser

| Change | Why it is looser | What would make it as strict |
|---|---|---|
| **NET3, R23:** a visit lasts up to 630 s, and the judge allows that | NET3 says 600 s, and was not among the promises that could be reworded. The limits in bytes are the same | End the timetable two marks sooner |
| **R8:** other guards are asked for the roster "once a day" | The wording was allowed, but the code asks at each start, and every ten minutes while none answers ([B3521](bugs/b3521-scouts-ask-more-than-daily.md))† | Keep the day on the disk |
| **R20:** a story that has not arrived is not read ahead in† | A courier with the key can then guess that its reader follows the feed. Only stories that have arrived had to be left out | List it as a known issue, or read ahead in those too |
| The game for a pasted key, in `privacy::crowd` | The spies are stricter, since they now use the tail's lane. With it the short burst scores 1.5 times as high. CI plays only `pocket`, which has no burst† | Give the new figures in the threat model, and play `reader` in CI |
| `b1113_…` wants the timetable's step, and not `sprint` | It looks after 20 s, when that is `jog` already†. So a long line that wrongly ends the burst now passes. `no_relays` and `…room_for_one_leg…` lose a little in the same way | Look during the burst too |
| `a_rush_shortens_the_oldest_…` | It wanted each newcomer on `sprint`, and three exact steps. It now takes any grant†, and steps that are in order | Pin the grants and the steps |
| `end_to_end visits` takes 864 or 300 KiB/s | A real client that never bursts passes | Work the rate out from the time left in the same status |
| `scripts/observer` watches `jog` | VIS6 is no longer measured on the burst, which carries the requests at launch. It was not run | Start a client for each spell |
| `ahead::a_search_with_snippets_…`, which is new | Its one sample failed, and became the median of five | Hold the slowest to a limit too |
| `repair::plans`, which is new | With a port of 55 times the steady rate, as in a real plan, repair took 160 to 170 s of 120. The test has 14 ([why](purses.md#measured)). Its test of busy readers compares only repair's savings† | Keep 55 as an expected failure, and compare both levels |
| **DIR1:** `transfer::folders` is unchanged | It opens with `Client::open`, which the commands no longer use. They may read 2.5 MB more, as R21 now allows, and no test bounds that in a large list | One case with `open_to_read` |
| **VIS5:** `a_line_that_is_too_slow_only_for_the_visit_…`, which is new | The lines that failed, of 40 and 200 KB/s, were taken out, and the threat model excused the first. There a sound guard is now left | Keep them as expected failures, and fix them |
| `a_failed_guard_costs_a_fetch_…`, which is new | It failed 10 s after the start, and then waited 40 | Keep both times |
| `holders::b3360_…`, once couriers no longer kept all holders† | One visit now earns no more than the 64 that are always warm. So the set does not grow in this test, and it would pass with that bug | Give the courier over 16 circuits |
| `under_steady_churn_…` runs 20 hours, not 100 | A fifth of the losses, and the first hour, which has few, weighs more. The limit is the same | 100 hours with fewer samples |

### Outdated by a designed change, and as strict

| Change | Why |
|---|---|
| R7, R14, R21, WEB6, VIS1, VIS5 | Within what was allowed: holds, savings, reading ahead, the site's passphrase and the timetable. A direct dial gets 3 s, not 7.5, before other guards are tried |
| The simulator's check of a visit's links | A link may shrink only to the next step, within a second of its mark. Anywhere else it needs the excuse that a new link needed |
| `scripts/history`, `control::tests`, `record::tests`, `spare::tests` | The new timetable's figures. Each doctored record is as far over its limit |
| `b880_…`, `a_loss_takes_nothing_…`, `freeze_each_hop` | The first two still look during the burst. The third is held by its limit on the wait |
| `a_transfer_goes_on_across_the_end_…`: 30 s, not 23 | It starts 7 s sooner on a slower step. The same bytes are left at the end, with the same 13 s |
| `throughput::tests` became `fitness::tests` | The same guards are kept, and the slow ones are left as soon or sooner |
| `b3012_…`, `privacy::starved`, `b743_…` | Two readings for a window; a span by the packets' times, still with exact equality; the old 15 s |
| `a_steward_that_withdraws_learns_what_those_on_0_6_back` is gone | So is its code. A network on 0.6 now upgrades through 0.7, or all at once, as the changelog says |
| `known_bug_b1943_…` is gone | Search still lists such a file, so the wish was given up and not met. Passing tests now require that it is always marked as a guess |
| `b3120_…` stops filling where the product does | The same fleets and limit. All are small enough for the product to apply that rule |
| `losses::tests`, `bookmark::tests`, `unsaved::tests`, the raider's `Emptied` | The same rules and the same attack, on new types and calls |
| A port's listed bandwidth, `upgrade.py`, `bill.py`, `every_lane_…`, other versions, an order's layout | New exact figures and cases. `upgrade.py` was not run |
| The summary's tests, and the format `;;;` | The new text, still exactly. The old lines are required of the whole summary |
| The page's tests of outages, types and the ration | A save goes on with no press, the set of types is smaller, and the third tab still has no visit. The look-up uses an unopened key, since an open publication's head is in memory |
| `feeds::twins` | It wants exactly the timetable's links, with six legs on each, and compares the batch of each step too |
| `known_bug_b1401_…` has eight seeds | Its one seed passed by luck. The ordinary test keeps its seed and its 200 s |
| `a_courier_that_has_carried_an_idle_visit_…` is gone | So is the design that it tested |
| WebKit skips one check of a phone's width, and paints on the processor | Its window cannot be so narrow. The other browsers check that |
| `.ci/javascript` skips `vendor` | It compares those files with the pinned package |

### Stricter

| Change | Why |
|---|---|
| B743, B1911, B2541 and B3120 became ordinary tests | The same limits. A calm megabyte is back to 2.3 s, and a frozen guard gets no extra beat |
| The cushion's tests became `b2122_…` | Identical times for lags of up to 900 ms, where 2 ms were allowed for lags of 200 |
| The judge's cost of a visit, and its least rate on `pocket` | 229 MB for 233, and the last step is counted too |

### What became of the looser ones

| State at 5fd4e24c | Which |
|---|---|
| Restored | `b1113_…`, `no_relays`, `…room_for_one_leg…`, `end_to_end visits`, DIR1, `under_steady_churn_…`, `a_failed_guard_costs_…`, and both levels of the savings |
| Still unmet, and now an expected failure and a known issue | Repair at a port of 55 times the plan (B3460). VIS5 on narrow lines (B3550, B3551) |
| Still unmet, and a known issue with no test | R8's once a day (B3521, since fixed). R20 for a story that has not arrived (B3540) |
| Said in the threat model | The pasted key's higher scores, and that the burst's packets are not watched |
| In part | `ahead::…`: the slowest search has a limit of six round trips, where the one sample had five. The listing is still a median |
| Still looser | NET3's 630 s, `a_rush_shortens_the_oldest_…` and `holders::b3360_…` |

### The longer burst (35bf1436)

Read by one who did not write it. NET3 and the judge are back at 600 s. `a_rush_shortens_the_oldest_…` again pins every grant and step. It has eight visitors for seven, since seven now fit on the lower `jog`, and the pinned grants are those that were seen.
The other changes follow the new marks and rate exactly. `holders::b3360_…` is still looser.

These are [judged below](#from-524657ab-on): the page's line about a visit now expects the burst, where it waited for the flat step; the browsers' network has disks of 1,100 MiB for 652, which the new films and saves had filled; and `upgrade.py` expects the exact steady rate of its guard's new plan.
The test of alarms that share a thread now stops the clock until its first alarm is set, since it failed whenever that took 20 ms. Its assertions are the same.

### The low steps share the last 20 s

The controller's timetable and the history's `VISIT_STEPS` have the new ends. `a_visit_steps_down_on_the_marks_…` now wants each step within 1 s of its own age, where that was a mark. The observer watches `sprint` again, as well as `jog`.

**P6's judge** now knows the warm opening of a `pocket` link that was left for a cause, as it did that of a new one ([B3600](bugs/b3600-the-judge-took-a-warm-opening-for-demand.md)). A second reader found its reason true, but the judge less strict, and mended that ([B3800](bugs/b3800-the-judge-missed-changes-of-guard-on-demand.md)).

**P5's judge** lets a server that was given a monthly plan have `savings`, of at most 15 bytes, as R14 says. `test_judge.py` leaves the five new promises to `test_judge_calm.py`. These are [judged below](#from-524657ab-on).

### A quicker launch

A visit's request now names ushers, so `Packet::visit_asked` and `a_guard_that_hangs_up_…` know it by its new length. P6's checker wants the exact size of each batch in a launch's ramp.

### Repair on a real plan

`known_bug_b3460_…` became an ordinary test, with the same scene and limit.

### Changes of tail

`dispatch::tests::b3321_…` gives its tail a wait of 500 ms, not 600, so that an answer still takes 14 cells now that cold holders are allowed for. Its assertions are the same. `.ci/run` names the slow tests' features, so that it tests a program that cannot trace.

### Narrow lines and `pocket`

B3550's and B3551's expected failures are now plain tests, and a narrower line has a new one (B3602).
The simulator's checker of visits now requires a brief opening at the step to `amble`, where it required a whole one.

### Cold holders

`courier::cold::frozen_and_dead_holders_…` allows seven round trips, not four and a quarter, since [asking the quickest holder leaked](cold-holders.md). Asking one at a time took 13. The test of B790 no longer expects to fail.

## From 524657ab on

A model reader that wrote none of these **read the diffs up to 20e8174e, and ran nothing.** No seed changed, and no older test lost a case or had its limit raised.

### Looser

| Change | Why it is looser | What would make it as strict |
|---|---|---|
| **P6's judge** excuses a `pocket` link that was left for a cause | It is one more excuse, and any earlier fault of the new guard is a cause. Its reason is true, and B3800's check of when such changes come closes the gap that was found | Nothing more |
| **B3162** left the known issues† | That rests on one run of its ignored test, on one seed, before the search and cold reads were changed | Run that test on the release |
| **R10:** B3660 joins K20 as a known issue | The gap is old, and newly measured. But its setting is in no test of CI, and makes `reply_times_over_many_trials` fail under an ordinary name† | Give it a `known_bug_b3660_…` of its own, as K20 has. Until then the README owes it a †, as it does B790 |
| `frozen_and_dead_holders_…`, which is new: seven round trips, not four and a quarter | The quicker design leaked, and was removed. The limit is just above the 540 ms that were measured | Nothing |
| `a_publish_on_field_…`, which is new: 73%, after 80% failed | It has not been seen to fail without its change | Run it once on 524657ab |
| **K15, K38** stayed as they were† | Since R8's fix, a start with no line uses up the day's round, and such a client can stay offline for a day longer | Say so in that known issue |

### As strict

| Change | Why |
|---|---|
| The page's line about a visit (818750e2) | The burst's line must match whole. The last step's line is still checked, with a doctored state |
| The browsers' disks of 1,100 MiB (b1beb9f6) | No check of that network depends on its being full |
| `upgrade.py`'s `PLAN_RATE` (d204c994) | The script itself gives that guard a plan, so its old rate was wrong. The new one is exact |
| The alarms' stopped clock (73088dfc) | Time runs again before the alarms that are judged |
| P5's `savings` | Only in a run with a plan, and at most 15 bytes. Both edges have a test |
| `test_judge.py` and `all_but` | `test_judge_calm.py` requires doctored records for exactly the promises that are left out |
| The steps' new ends, in `visit::tests`, `control::tests`, `a_visit_steps_down_…` and `VISIT_STEPS` | A visit starts at an age of 10 s or more, so 610 is still 600 s. The limits in bytes are the same |
| Warm links at 640 s, not 620 | Exact, and later |
| The simulator's checker: the ramp, and a brief opening on `amble` | Every batch still has one exact size. It takes the request's age on trust† |
| `Packet::visit_asked`, `a_guard_that_hangs_up_…` | The same packet, by its new length |
| `dispatch::tests::b3321_…` | The same 14 cells and answers |
| `line::tests`, `reading`'s tests, `record::tests`, `memory.py`, `watching.py` | New types and names. `watching.py` now measures memory before the seeks, so its figure is not comparable with older ones† |
| R21's plant | It is skipped, and says so, where it crashed |
| `.ci/run` names its features | They are all but `trace`. The README's `--all-features` still builds a program that can trace† |
| `.ci/javascript` | It pins Fluent's copy too, and adds a rule |

### Stricter

| Change | Why |
|---|---|
| B790, B3460, B3550 and B3551 became ordinary tests | The same scenes, seeds and limits. B3602 is a new, narrower case |
| R8 lost its exception, and `scripts/observer` watches `sprint` again | Both restore what was looser above |
| The judge's five new promises | SPARES is reported as broken (B3802), and has no excuse |

Fifteen of the page's warnings were also compared with the English, in all five translations, by the same model. None had lost or changed its meaning.

## After that reading

The end-to-end test in `links` gives `--link` its address, which it now needs (B3820). It also requires a refusal of any other, and a bare key from the local page.

### After the merge of the quicker launch

| Test | Why it failed | Now |
|---|---|---|
| `feeds::twins` | One `pocket` twin renewed a standby in its link's last tick, and the other's link ended first. The twins shared random numbers with the relays, so only `Close` and `Step` had been compared by their time | The simulator no longer passes work on, as in `privacy::faults`. Every frame must be in the same batch |
| `fleet_month`'s calls | It wanted 80 to 100% of half a month's share. Only the guards that earned too much (B3740) reached 80 | 74 to 77%: all that is earned, which is 396 of 525 hours' worth, and none of the savings |

### A second reading of those

A model reader that wrote none of these **read the diffs and the code around them, and ran nothing.**

| Change | Verdict | Is the reason true? |
|---|---|---|
| `feeds::twins` (cf28b78f) | **Stricter in what it compares, and looser in what it samples†.** Every frame's batch must match, and the bytes of each second still must. But tasks now run in one order, and the machines' numbers have fixed seeds, which the world's seed reaches only through the tasks' numbers. So the 32 seeds of `…on_every_seed` may vary less. Mixing that seed in, as `privacy::faults` does, would mend this | The numbers were shared and the tasks shuffled. That this moved the standby is likely, but reading cannot show it. The change also redraws the run that failed, so the evidence is the exact match of batches, and not the pass alone |
| `fleet_month`'s calls (cf28b78f) | **Stricter above, and rightly lower below.** The range is 3 points wide, not 20. Calls that spent a purse would reach 87%, which used to pass and now fails | Yes, but calls earn 396 of those 405 hours' worth, since only 97.5% of the steady rate is shared out. That is 75.4% of 525. A guard with B3740 earned 89% |
| P5's `savings` | **As strict in a run with no plan.** In one with a plan it allows one more file, on every server, and judges only its size. The file's date and contents are not judged | Yes. R14 already named the savings at 524657ab, and that run gives every server the plan |
| `test_judge.py` and the five new promises | **As strict.** Each older promise still needs doctored records. Each of the five has them in `test_judge_calm.py`, which CI finds, and they must break that promise alone | Yes |
| The end-to-end test in `links` (cf2b5a78) | **Stricter.** Every old assertion stays. Both commands must refuse another host and another path, and the local page must give a bare key | Yes |
| `raids::timetable::b3821_…` (0f0f4122) | **New, and no older test changed.** It checks that the giver has not run ahead only before the copy is due. A repair that came to rest after that would let the old code pass, and no failure without the fix is recorded. It should assert that repair is still busy at the end | Yes. The old wait had no end |

B3800's change to P6's judge already has [a verdict](#from-524657ab-on).

As that verdict asks, the twins' machines now mix the world's seed into their own.

### R7 on `amble`

The history judge compared twins second by second there, and raised false alarms. It now holds each link's running total to within one batch of its twin's ([B3801](bugs/b3801-one-batch-breaks-r7-on-amble.md)). Every earlier plant is still caught, and four new ones. A second reader found it [looser](#from-de258760-on).

So each link must now also keep its own beat, and a loss excuses only a shortfall, for one look ([B4060](bugs/b4060-the-judge-misses-leads-on-amble.md)). The reader's four records are planted and caught, with three more. No older test changed, and the real records have the same breaches.
It is still looser in one way: a single batch that one look sees just before it is due passes, where the old rule caught some. A second reader's verdict is [below](#b4060-b4020-and-b4062).

### A burst of two minutes

`sprint` went from 864 to 576 KiB/s, and lasts 60 s longer ([flat-timetable](flat-timetable.md#the-burst-lasts-as-long-as-in-07)). They are [judged below](#from-de258760-on).

| Test | Before | Now |
|---|---|---|
| `b1911_…` and `b2541_…` | A megabyte within 2.3 s, which is 1.115 more than its sending. With a frozen hop, 2.7 more | 1.11 more than its sending, which is 2.89. With a frozen hop, 2.7 more |
| `a_step_keeps_the_link…` | After the step servers lend 0.3 to 0.45 as much, at a ratio of rates of 0.319 | 0.46 to 0.68, at 0.486. It waits 60 s longer for the step |
| `a_rush_shortens_the_oldest…` | Four of eight were granted `sprint`, and the oldest ended on `trot` | Five, and the two oldest, on the same ports. Both lists are still exact |
| `a_visit_that_found_room_for_one_leg…` | Middles of 2.5 MB/s held three legs | Two thirds of that does |
| `a_loss_takes_nothing_from_visits…` | `jog` after 80 s | `sprint` then, and `jog` 60 s later |
| `spare`: a growing crowd | The room is full from the fourth mark on, when 40 have come and it holds 30 sprints | From the fifth, when 50 have come and it holds 44 |
| `spare`: a crowd that nobody expected | Over 15 get in, where 21.1 walks fit | Over 10, where 14.2 fit |
| `spare`: an address with many visits | Six of its nine step down | All nine do. The newcomer must still have `sprint`, which took [a fix](bugs/b3900-room-kept-for-a-greedy-address.md) |
| Exact pins in the controller, the ramp, the page, the end-to-end test, the history's judge and the observer | The old rates and times | The new ones |

`b832_…` and `slow_start_holds_back_no_cell…` failed too. They are unchanged, and the code was fixed.

### The lines about renamed files

A save now gives each as a `Notice`, so that the page can translate it. The test in `reading/tests/calls/fetching.rs` compares the notices' texts with the same words as before.

### Waiting for a held link

`open_held` threw if it looked before the site's script had put its notice on the page, as happened once in Firefox on a loaded machine. It now goes on waiting for the same condition.

### Spare copies (B3802, B3821)

- `raids::aimed::b1804_…` allowed one block in twenty to lack its second spare copy. It now allows none, and does not count a copy on one of the block's holders.
- `raids::timetable::b3821_…` now also asserts, each second until its last check, that the givers' repair is busy.
- The ledger's unit tests expect the same evictions, and now their rounds too.

## From de258760 on

A model reader that wrote none of these **read the diffs up to 68f034ad, and ran only the history judge:** its 37 unit tests, which pass, and doctored records against the old judge and the new. The renames were only searched for changed numbers. No seed changed.

### Looser

| Change | Why it is looser | What would make it as strict |
|---|---|---|
| **R7's judge on `amble`** (B3801) | Its reason is true, and it is stricter about a lead that keeps growing. But [four doctored records](bugs/b4060-the-judge-misses-leads-on-amble.md) that the old rule catches now pass†. It skips what comes down in every second with a lost packet, and a lead of one batch may come and go with demand | Skip only a shortfall, for one second. Hold the mean lead steady too. [Since tightened](#r7-on-amble) |
| `b1911_…` and `b2541_…`: 2.89 s for 2.3, and 5.59 for 5.0 with a frozen hop | The limits rose because the product is slower by design. What they allow beyond the sending is the same. They now follow the lane's own rate†, so they would not notice a still slower burst, though `end_to_end visits` would | Nothing, short of the old rate |
| `raids::room::b3802_…`, which is new | Four blocks were short when publishes stopped, so it waits two grace periods before it counts†. The README states that gap. `check_history.py quiet`, which found the bug, had not been run on the last design | Run `quiet`, and keep the count without the wait as an expected failure |
| **C4** now says that a key shows each keeper's third, among up to 300 holders† | A key used to show nothing of a keeper. The model puts the cost within its own error for a raider with a tenth, and does not try a larger one | Nothing. It is a stated trade |
| A repeated publish may pay although its room has gone (B3980)† | Its check before paying now trusts the checkpoint. The new test pins only that it is refused before it writes more than the first run did | Pin the case of uploads over 30 minutes old |
| The README's known issues† | Every id is still in the manual. But "lesser ones" that left the README include leaks (B802, B712, B2542, K47, K48) and a token that pays twice (B2140). The threat model no longer says that an earlier version showed faint signs on `desk` | Name the leaks under "Being seen", in one line |

### As strict

| Change | Why |
|---|---|
| `spare`: a crowd that nobody expected | 11 of the 14.2 that fit is 77%, and 16 of 21.1 was 76% |
| `spare`: a growing crowd | One mark more is left out, in which too few have come to fill the room. The range and the last state are the same |
| `spare`: an address with many visits | Both pins are exact, and the newcomer's `sprint` was kept by fixing the code |
| `a_rush_shortens_the_oldest…` | The same ports and visitors, with every grant and step pinned. The pins are those that were seen |
| `a_visit_that_found_room_for_one_leg…` | The middles shrank as the rate did, by a third. No assertion changed |
| `a_step_keeps_the_link…` | 0.95 to 1.40 times the ratio of the rates, where it was 0.94 to 1.41. Its fetches still span the step |
| The pins of the controller, the ramp, the page, `end_to_end visits`, `VISIT_STEPS` and the observer | Each is as exact, for the new rates and times |
| `slow_guards`† | Its line's rate may now change. The older tests pass a constant one, with the same seeds and assertions |
| `open_held`, the lines about renamed files, and the ledger's unit tests | The same condition, words and evictions |
| The catalogues' check for unused messages† | It searches more crates, and still fails on any that is missing or unused |
| R7, R14, R20, R21, R23 in the shorter manual† | Only their words changed. P1 to P7 did not change |

### Stricter

| Change | Why |
|---|---|
| `b1804_…` | No block may be short, and a copy on a holder does not count |
| `b3821_…` | It now checks that repair stays busy, as the last verdict asked |
| `a_loss_takes_nothing_from_visits…` | It looks once more |
| `a_guard_that_needs_the_room…`† | It checks the cause too |

### The new code

By reading alone, none of B3802, B3900, B3920 and B3980 to B3982 loses data or gives a wrong answer.

- **B3802.** A copy is handed on only when it was to be erased anyway, and takes no needed copy's place. But the offer is [a faint sign against C5](bugs/b4061-handing-on-hints-at-a-keeper.md).
- **B3920.** A renewal goes by padded batches, passes the same checks of the budget as any link, and cannot raise the step. Its middles and ushers are the day's. A guard, or whoever can stall the line, can now time eight more reopenings without lowering the visit. A guard could already end any leg.
- **B3980.** Only the client's forecast changed. Holders still refuse what does not fit, and a key still needs the seals.
- **B3982.** The saver frees a part only when its reader asks for the next, and a short blob fails the save.
- **Translations.** Users' text reaches the page only as text. But [a snippet's own words could be translated](bugs/b4062-a-plain-snippet-is-translated.md), which is since fixed.

`stored::making`, which is ignored and makes archives, has disks of 12 MiB for 8, and applies for 11 MiB in place of 7. At 55% the old disks did not take the seed stripes. No assertion changed. It is judged below.

### The last changes, up to 1107f18f

The same reader read these, and ran none.

| Change | Verdict |
|---|---|
| `stored::making`'s disks | **As strict.** They grew by about 80/55, as others did. The archives of older versions are unchanged, and so are their assertions |
| `a_folder_that_is_kept_midway_…` waits until its save is kept† | **As strict.** It adds a wait for what the page itself reports, and every assertion stays |
| The network, bookmark and day of scouting that 0.8 stored | **New** |

### B4060, B4020 and B4062

A model reader who wrote none of them read these at 6705a79a. Both new tests passed in the whole of `.ci/run`. Neither was run without its fix.

| Change | Verdict |
|---|---|
| R7's judge on `amble` (B4060) | **Stricter than the judge that it replaced.** It leaves out only looks that were left out before, keeps the bound on drift, and adds a rule. No older plant or limit changed. Of 150 new random leads and lags, up and down, it caught 140, where 0d8c60ab caught 81 and the oldest judge 100. It missed none that either caught |
| The same, against the oldest judge | **Looser in a second way†:** one twin's lost packet [excuses the other's lead](bugs/b4100-one-twins-loss-excuses-the-others-lead.md) for that look (B4100) |
| `b4020_…` | **New, and sound.** It demands a key, that the gang did park a stripe, and the exact bytes after the gang has dropped it. The older tests keep their seed and assertions, and now set the default conditions explicitly. Seed 20800100104 fails on an earlier build of 0.8 and passes on 24cbdc95. No test pins that an honest outage causes no second upload |
| `b4062_…` | **New, and sound.** In Persian, three snippets must equal their author's words, which hold two marks that the old code would translate. It also pins that an office file's snippet has no footnote mark |
