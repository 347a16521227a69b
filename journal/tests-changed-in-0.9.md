# Tests, checkers and promises that changed in 0.9

A second model, which wrote none of the changes, compared them with 0.8 (f07b5093). **It read the diffs up to 84bb3e7f, and ran nothing.** New tests are listed only where they replace one, or were eased after failing.
No seed changed, and no checker gained an excuse. A † marks what the change's author had not listed.

## Looser

| Change | Why it is looser | The smallest change that makes it as strict |
|---|---|---|
| `two_servers_of_one_operator_…` | It failed, and now has 16 columns for 24. Each must be charged, with no excuse for decodes, but nothing says what a whole stripe costs | Run 24 columns too, and want 16 of each stripe charged |
| `b551_nor_do_restarts_…` and `…outlasts_every_deadline…`† | They are unchanged, but since B5002 their flood wastes its budget. The old scene of `known_bug_b551_…` now passes, and is held only to 20 slots on average | Run both with the new flood too. Ask the old scene for 40 slots and no block short |
| `known_bug_b1820_…` became an ordinary test | Its scene is the same, but B1820 is still open, and no test shows it† | Keep an expected failure with 6 MiB for each kill |
| `b5004_so_is_a_tenth_that_was_revoked_…`, which is new | It failed with ports of 14 and 7 times the steady rate, and has 4. It allows 135 s where P4 is 120, and took 113. That scale is the cause was not checked | Allow 120 s, and keep 14 as an expected failure |
| The plant `ForgetsNotices` | It was missed, and now also wipes just before F3's look. That is fair to F3, but this wipe alone can earn F1 and F6 too† | Count that look only for F3 |
| Four end-to-end tests wait for `steward status` after a start | It had to pass at once, and now has 120 s. Holders rightly say nothing until they have read their disks | Bound the wait to a grace period |

## Promises that the documents narrow

| Promise | What they now say | What is needed |
|---|---|---|
| **FILM1** (B5280) | The site fetches a film whole if it begins between key frames, or is a WebM with two tracks of a kind†. Firefox and WebKit on Linux play no cut film | A known issue and an expected failure. `trimming.py` pins today's behaviour as right |
| **CLEAN4** (B5281) | Footage that only recoding removes passes with a warning. 0.8 kept it in silence | A known issue. It has its expected failure |
| **OPS18** | The quarter does not apply for an hour after a very large loss, since P4 comes first | A known issue, and an expected failure with a rogue that is left alone |
| **SPARE4** and **C8** | Giving may take 15% on a plan with a port, not 5%. Last copies have a further 64th of the slots, and 104 | List both as unkept. They are the costs of B5006 and B5000 |
| **PUB16** (B5422) | An older checkpoint with another index goes by files' times, so an edit that puts a time back resumes | A known issue and an expected failure |
| **R14** (B5036) | A crash's stray label stays for hours after a start. In 0.8 it was not erased | The same |
| **OPS1** (B5262) | The threat model says that one kind of link can take a server past its `bandwidth`, which was so before | Name the bug there. It has its expected failure |

## Looser at first, and since restored

| Change | Now |
|---|---|
| Two tests let the status fail for 120 s after a publish† | Those waits are gone (1052860a) |
| `b2421_…` and `b2582_…` lost their exact 28% and 33%† | `shortfalls` pins the figure (1052860a) |
| SPARE13 covered only a jump of all dates† | Its sentence is back (728439e9) |

## As strict

| Change | Why |
|---|---|
| `known_bug_b2200_…` is deleted | It built a grown fleet by hand. `steps::b2200_…` checks the disks throughout a growth, and shows that a growth at once fails. B5406 has an expected failure |
| Simulated stewards grow at once unless told otherwise | Older tests keep their workload. But no seeded scenario runs the steps, which are the real default |
| `known_bug_b551_…` has another flood | It is harder, with the same seeds and limits |
| The plant `SlowReads` | It now delays every read, as it was meant to. The checker is the same |
| `b2700_…`, `heals_beside_visitors`, and the helpers of `paying` and `volunteer` | The same scenes and assertions |
| The bookmark's and the ledger's unit tests | The cap of three rounds was B5008, and nine is pinned as exactly. The other claims are the same |
| The checkpoint's record ends in zeros† | That is what 0.8 wrote |
| `what_is_set_aside_…`, `sources::tests`, the failing records file, `keeper.test.mjs`, `NoWorker`, `b3003_…`, and the cleaned tracks' flag | A new debt, type, number of writes, heading or flag, with the same claims |
| `stories.py` and `keeping.py` wait until a title is seen | That is now what ends "new". Every assertion stays |
| `upgrade.py` and `growth.py` read a status that fails | `upgrade.py` wants each steward's exact problems in place of the exit status. `growth.py` only measures, and no longer waits for a pass |
| `known_bug_b5032_…`, which is new, has another link | The first was found, so it did not show the bug |
| B5021's script, copied with no step and 48 servers | The same bandwidth, turns, 30 s and limit. The original's legs now end by B5020's rule, so only the copy tests B5021. Its author measured 9,559 KB/s of 4,000 on 0.8, and reports no control |

B5440's script was also copied, with the new advice. That copy was not found, so it has no verdict.

## Stricter

| Change | Why |
|---|---|
| `visits::plans` | They run under the real count of packets |
| `packaged.py`, `publishing.py`, and the end-to-end tests of the page and of `clean` | Each checks more |

## What was done about it

These changes came after that reading.

- **Restored:** The two `b551_…` tests run both floods, and the old scene wants 40 slots and no block short on each seed. B1820 has an expected failure again. The revoked tenth has 120 s, and the ratio of 14 is an expected failure under K16.
- **Restored later:** `two_servers_of_one_operator_…` wants 16 columns of each stripe charged, and all 24 charged, decoded or counted as free because others could decode them. `ForgetsNotices` has its extra look judged for F3 alone. The status has 20 s after a start, which is a test network's usual grace period.
- **Listed in the README, and still without an expected failure:** FILM1, C8 and PUB16.
- **Changed later:** `hints::without_hints` found a seed that put a block in slot 1. Slots are now chosen otherwise (B5036), so its disk refuses every other slot. It asserts the same. `b5006_…` shares its scene with the expected failure for SPARE4.

Two statistical tests failed once other changes had shifted their draws. Each now takes more samples, with the same rule.

| Test | Failure | Evidence | Change |
|---|---|---|---|
| `reply_times_show_nothing_whether_or_not_…` | The trained score was 0.322, below chance | With random labels that score fails 5 times in 300, where its margin assumes 1 in 1,000. With 90 trials another bandwidth failed (0.660), and with 120 none. With 400, all 24 scores lie between 0.487 and 0.530 | 400 trials a seed, not 60, so the limit is 0.067 from a half, not 0.175. By inference, it still fails by chance about once in 20 shifts of the draws |
| `a_stocked_desk_publishes_a_megabyte_…` | 5 of 12 seeds were prompt, and it wants half | Of 192 seeds, 124 are prompt, and 117 on 0.8. The mean times are 6.83 and 3.17 s, and 6.84 and 3.18 on 0.8. Each version fails 2 of 16 runs of 12 seeds | 60 seeds, the old 12 among them |

Another model, which wrote none of this, read these changes and the logs, and ran nothing. It found them stricter or as strict, but for the changed claim. It also found B5460 and B5461, and that the comment on `one_flood_for_all_holders_…` still gives the old figures.
