# The check of 0.6's promises

Someone who wrote none of the product recorded real clients under faults, and judged the records. **No run showed a loss, a wrong answer or a leaked secret.**
On the final code, P3, P7, R7, R19 and R23 each missed a limit. No failed run was repeated on the same code to get a pass.

## Method

[The history check](../scripts/history/README.md) says what breaks each promise. It gained folders with editions and search, a browser at the site, full disks, and the case `siege`:
stewards are restored, servers and a steward are added, two raids are aimed, and a third of the fleet goes as one zone. Service is demanded throughout that loss.

Other work shared the 32 cores, and the final runs shared 12 of them with each other and with the old reproductions. That was too crowded for limits on time.

| Code | Run | Load | Keys | Fetches | Broken |
|---|---|---|---|---|---|
| 828cd6f2 | 15 raids on 60 servers | 30 to 280 | 202 | 13,286 | P3 (K1), R19 (B890), P5 (the judge) |
| | `siege` | 85 | | | No verdict: a mistake in the script |
| | `siege` of 90, with Chromium | 130 to 280 | 139 | 4,350 | P5, P6, R23 (all the judge) |
| | 10 raids, with Firefox | 85 to 190 | 165 | 4,800 | R19 (B890) |
| b8e1daae | 15 raids, with Chromium | 50 to 85 | 286 | 13,550 | None |
| | `ambush`, `crowd`, `returns` | 50 to 85 | 114 | 2,110 | None |
| **198a732f** | 15 raids, with Chromium | 30 to 190 | 185 | 9,796 | **P3** (K1), **R7**, **R19** (B890) |
| | `siege`, with Firefox | 30 to 190 | 136 | 3,698 | **P3** (B891), **R23** |
| | `ambush`, `returns` | 30 to 190 | 125 | 2,387 | None |
| | `crowd` | 150 to 190 | 8 | 242 | **P7** |

## Each promise, on the final code

| Promise | Result |
|---|---|
| P1, R3, R5, R16 | Kept. Every key had three copies of each block, in two houses |
| P2, R1 | Kept. One fetch failed, with a reason and no file |
| P3, R4 | Kept for the program's fetches, and for Chromium. **Missed in Firefox (B891),** and by one publish (K1) |
| P4, R12 | Kept: 24 and 38 s for a tenth, and 941 s for a zone |
| P5, R14, R15 | Kept |
| P6 | Kept: busy and idle differ by at most 3.3% |
| P7, R6, R11 | Nothing was evicted. **Missed in `crowd`:** a refusal took 21.5 s of 20, and a fetch got 89% of its lane, not 90%. At a third of that load, b8e1daae had 18 s and 95.5% |
| R7 | Kept on `reader`. **Missed in three seconds on `pocket`** |
| R8, R10, R18, R21, R22 | Kept. No stolen pass got a key |
| R23 | No visit was too long, costly or frequent. **The judge saw none for one `pocket` start,** which took 29 s, 77 s after the zone went. The cause was not found |
| R19, R20 | Kept on `reader` and `desk`, and ready stories opened with every server down. **Missed on `pocket` (B890)** |
| R24 | Kept. The raids lost 1 token of 442 |
| Folders | Kept. Every list, search and single file was right |
| An aimed raid | Kept: 16 and 19 s. On 828cd6f2, with a chosen tenth of 300 frozen, a file took 12.5 s twice. With 28 killed, it healed unread in 41 s |
| Restoring and adding | Kept, for 4 stewards and 18 servers |

## The misses

- **B890.** `pocket` has about 60 bytes a second beside its cells, and handshakes and roster updates go first. In a trace of one client's frames under raids, its active link brought no broadcast for three minutes.
  The feed rightly shows as unconfirmed, but is looked up only once its index is five minutes old. Titles came up to 425 s late, where 270 are allowed.
  We did not make lookups earlier, since each shows a follow. The cure is a larger batch, which passes the lane's 13 GB a month.
- **B891.** Firefox was slow throughout the final `siege`: 13 and 19 s for 10 KB with no server down. A fetch that began 34 s before the zone went failed as "busy", and the next took 70 s.
  A browser gets one server's share of a full machine, so starvation is likely, but is not proved. In an earlier run its 53 fetches added at most 7 s.
- **K1.** Twice, a publish heard "full" within a second of servers' return, with 49 or 50 stripes of 480 free.
- **R7.** Three times, one of the guard's batches fell in the next or the last second for one twin. A second holds under two on `pocket`, and the judge allows a fifth. Their totals were equal.
  That looks like a tick beside a look, with the processors about 90% busy. The judge was left as it is, and one pair cannot show whether demand played a part.

The judge was wrong four times, and was changed after it failed. No second reader has seen these changes.

| Rule | What it took for a breach | Now |
|---|---|---|
| P5 | The long path of the server's own roster, in an alarm | Its own folder is cut from the log |
| P5 | An added server's `network.toml` | Allowed |
| P6 | Idle and busy clients alike redial a frozen guard every 27 s | Those count only when busy is compared with idle |
| R23 | A visitor left after one look, which showed 11.9 MB | One look can show a visit |

## Planted errors

`check_history.py plant` puts 23 errors into real records, at least one for each of the 21 verdicts: a block with two copies, other bytes, a stripe in a log, a tenth more traffic when busy, a missed search result, and so on. Each was caught.

## Old bugs

Of 103 reproductions, 98 passed on the final code, and none failed. That of B365 passed three times of three. Five gave no verdict: two need 0.3 or 0.4, one speaks the old protocol, and two no longer reach their starting state.
On 828cd6f2, one of those two passed with a mended set-up, and the other's control passed. There 97 passed, and one more missed its moment.

## Tests that were changed

These verdicts come from reading.

| Test | Verdict |
|---|---|
| `room::a_mix_of_sizes…`, seed 5 | **Weaker.** A breach of R17 became an expected failure, and the cause remains |
| `requests_that_wait_for_the_network…` | As strict. `api.js` only forwards to the code under test |
| `tokens_that_stand_out…` | As strict. It can still fail if a steward misses probes |
| `b801_no_other_guard…` | Stricter. But it comes down to "no other guard is dialled", and its control is calculated, not run |
| `b802_neither…`, `pace::a_link_has_room…`, `the_demo_passes`, `a_folder_is_refused…` | Stricter |
| `a_grant_does_not_hurry…` | The same demand. **Its control is weaker,** at 1.25 for 1.5, and still fails that demand |
| The simulator's P6 | **Slightly weaker.** In the 2 s when warm links open, it excuses all that a change of guard would, not only their opening |
| `escapes_are_undone…`, `files_inside_files…` | As strict for missed words. **Weaker** for SQL and logs, which are no longer compared exactly or cut at every byte |
| `known_bug_b223…`, `a_guard_that_hangs_up…` | As strict, for 0.6 |
| `a_tenth_of_the_fleet…`, `the_raider_at_full_size` | The same assertions, but **easier set-ups, made after failing.** They now speak only of files that were lately read or published |
| `each_circuit_draws_its_own_couriers…` | As strict against a shared draw. A fleet of 60, not 30, makes fair draws agree less often |

## Not checked

- Anonymity against servers (R2, R9, R10's timing, R20's linking), lying servers, and timing finer than a second.
- S1 to S3, R13, the `archive` lane, files over 20 MB, bridges, proxies, delay, packet loss and power cuts. The disks were in memory.
- A browser's link and what it stores, the local page, upgrades, and the check for identifying details beyond its old reproductions.
