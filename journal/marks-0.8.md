# Every mark of 0.8

Each is met, missed or not run. "Real" means real processes, and 0.7 is 138353d5. The last change of the product is 24cbdc95, and most runs came before it. Their entries name the commit.

## Lost data and wrong answers

| Mark | Verdict | Evidence |
|---|---|---|
| One lying courier is not enough (B3000, B3001) | Met | [Second seals](second-seals.md). Luck or a long search remains, with its odds in the threat model |
| A loss is judged by where blocks are (B3002, B3011, B2200) | Met, but B2200 only in part | [One module](one-safety-module.md). A fleet is still at risk while its first copies move |
| Every block has two secret copies | **Missed** narrowly | [B3802](bugs/b3802-some-blocks-are-a-spare-copy-short.md): 4 of 3,100 while a move is pending, and 0.05% among 2,000 holders |
| B1800, B1804, B685 | Met | [Spare copies](spare-copies-by-timetable.md) |
| B683, B684, B551, K31, K33, B7 | **Missed** | Each is narrowed or has had a failed attempt, and is a known issue or a stated limit. B684 and B551 have fixes that were not built |
| Wrong answers and leaks, each one's whole kind | **Missed** in part | B3003, B3004, B3012, B2462, B2520, B2701, B530, K54, B19 and B22 have rests, and B3180 is what remains of B2660 |
| 0.7's scripts three times of three, and its samples | Met | [21 of 21, and 8 of 8](seeds-0.8.md) |
| Scenarios with liars, lost founders and turnover | Met | Of these, only [lost founders](bugs/b3002-spare-copies-not-saved-after-growth.md) has a recorded failing seed on 0.7 |
| An aimed tenth of 300 real servers: 100 KB and 20 MB in 60 s | Met | 9 and 38 s, one run |
| The same among 3,000, simulated, with spies | Met | 13 and 45 s. The model hid 4 GB in none of 300 trials |
| Someone else tried to break the fixes | Met | [The first outside check](outside-check-0.8-first.md) |

## The wait

[The runs](where-the-time-goes.md), in seconds. The marks were set among 60 servers. Among 3,000, **each of the first five is missed.**

| Mark | Among 60 real servers | Verdict | Among 3,000 |
|---|---|---|---|
| Documents: p99 of 5.5 | 4.8 to 5.4 | Met | 8.4 |
| 200 KB: 0.9 / 2.7 | 1.09 to 1.15 / 1.8 to 2.1 | **Missed** / met | 1.45 / 3.6 |
| 1 MiB from the launch: 3.5 / 7 | 5.9 to 6.1 / 9.7 to 10.4 | **Missed:** [its floor](the-launch-keeps-its-beat.md) at this hiding is over 4 | 6.4 / 12.5 |
| The ninth minute: 4.5 | 4.55 to 4.57 | **Missed** | 6.4 |
| `pocket`: 5 / 12 | 4.97 to 5.07 / 11.5 to 12.3 | Met twice, and **missed** on a busy host | 5.9 / 13.5 |

| Mark | Verdict | Evidence |
|---|---|---|
| A search: 4 s | Met in the simulator | 3.1 s |
| Servers' bytes for a mean visit: 330 MB | **Missed** | [381, modelled](flat-timetable.md), against 493. A flat rate would meet it, and make the launch slower than 0.7's |
| Processor time for a MB: 8 ms | **Missed** | 20, where 0.7 has 13. [Much of it follows the batches](relay-cpu.md), and the burst's are smaller |
| A rush: 100 s | **Missed** | 258, simulated on an earlier timetable. By calculation the ports cannot carry it |
| A failure costs about a round trip beyond noticing it | Met in the simulator | [Resumed legs](resuming-legs.md) |
| A slow guard is left as soon as a dead one | **Missed** | [19 s against 4](bugs/b3022-a-slow-guard-holds-visitors.md) |
| A megabyte in one round trip | **Missed** | Not built |
| No game scores worse beyond its noise | **Missed** narrowly | Pasted keys score as in 0.7, and [a launch 0.92% against 0.87](flat-timetable.md#scores) |
| Steady readers' added wait does not rise | **Not shown** | One run each: p99 1.01 s against 0.97, and at worst 3.6 against 1.7 |
| The command, the SDK, the page and the site are timed | Run | [A search or listing takes about half as long, and saving 20 MB a third longer](interfaces-0.8.md) |
| 750 servers, unequal round trips, and 1% loss | **Not run** on real processes | 750 were simulated |
| The carrier has one owner; a trace of each hop | Met | [The owner](carrier-one-owner.md), [the trace](a-fetch-hop-by-hop.md) |

## Real volunteers

| Mark | Verdict | Evidence |
|---|---|---|
| 400 GB on 20 TB a month, with P4 | Met in the simulator, scaled down. **Not run** on real processes | [B3460](bugs/b3460-repair-on-a-real-plan.md) |
| A month: no plan passed, no file lost | Met, with up to 1,200 servers. **Not run** with 3,000 | [Eleven runs](a-month-of-volunteers.md) |
| 95% get the whole timetable | **Missed** in five of eleven | 92 to 97%. The cause was not traced |
| Nobody in the rush is refused | **Missed** | All get a link, but over nine in ten lose their visit |
| Raid work: 1.3 times | **Missed** | [1.6 to 1.8](raid-work.md), and up to 3.4 after a wipe. The cause was not traced |
| All checks with 3,000 real servers | **Missed** | [16 of 19](three-thousand-servers.md), on an earlier build. One breach was the judge's, one partly so, and B890 is open |
| Repair beside busy readers: under 30 minutes | **Missed** | 33.7, 31.3 and 32.7. A trace showed no single cause |
| The firewall confirms a plan through kills and a burst | Met, over two minutes | [Purses](purses.md) |
| The package, metrics and alerts | Met | [CI runs them](package-and-alerts.md) |

## Phones

| Mark | Verdict | Evidence |
|---|---|---|
| A film's first frame and seeks: 5 s | Met | [2.5 and 3.5 s](films-in-a-browser.md) |
| No stall | **Missed** | One or two, in the first second |
| 200 MB across reloads and an outage | Met | [Exact, with 0.84% twice](saves-that-outlast-a-tab.md) |
| Memory for 1 GB: 300 MB | **Missed** for a save. **Not run** for a film | 306 MB in Chromium, and more in the others |
| 4 GB in 4 hours | Met by calculation | 3.6 hours at the measured rate |
| The site's downloads: 1.5 and 4.5 MB | Met | 1.47 and 4.0, with the last 10 kB added by calculation |
| Holding `field` hides better than a restart | Met | [35% against 100](holding-field.md) |
| Every text comes from the catalogue | **Missed** in part | [A few are English](../docs/reference/languages.md) |
| A new user's path in three browsers and two languages | Met | CI runs it |

## Photos and video

| Mark | Verdict | Evidence |
|---|---|---|
| 200 MB in 32 minutes | **Missed** | [32.9](uploads-on-field.md) |
| A photo in 25 s | **Missed** | 25.2 |
| Cleaning 1 GB in twice a copy's time, and 100 MB | **Missed** / met | [2.4 times, and 28 MB](cleaning.md). The original's SHA-256 is the floor |
| Real files lose their details and keep their frames | Met | 605 of 657. The other 52 were refused, with reasons |

## The project

| Mark | Verdict | Evidence |
|---|---|---|
| Crates by role, and no code for old peers | Met | [Crates](crates-by-role.md) |
| `.ci/quick` in five minutes | Built, and **not timed** on a calm machine | [Quick checks](quick-checks.md) |
| The full CI in 30 minutes | **Missed** | 37 minutes from a fresh clone, on a machine that also ran seeds |
| A second reader for each changed test | Met, but **some are looser** | [The list](tests-changed-in-0.8.md) |
| One meaning for each word | **Missed** in part | The glossary is there, and [five senses remain in the code](shorter-manual.md) |
| Worked examples | Met | `storage.md` and `protocol.md` |
| The manual does not grow | **Missed** | About 40,000 words, where 0.7 had 36,500 by the same count |
| Known issues are sorted | Met | Nine in ten break a promise, leak or answer wrongly, so the README keeps them |
| Figures of 0.8, beside 0.7 and Tor | Met in part | The rush, the large store and the large leak are still 0.6's |
| The outside check, after the last change | Run, and **18 of 19 kept** | [Nothing was lost or wrong](outside-check-0.8-last.md). Two posts overpaid (B4101, open) |
| 5,000 new seeds | Run, and **nine failed** | [Eight are B4141, and one is the checker's B4140](seeds-0.8.md). Both are open, and nothing was lost |
| The old reproductions | Met in part | [On an earlier build](seeds-0.8.md), with no old bug back. Ten needed adapting, and seven old builds |
| An upgrade from 0.7, the stored networks, and 0.7's commands | Met | [The upgrade](upgrade-to-0.8.md) |
| A fresh clone, and a program installed from git | Met | CI ran in a fresh clone, and the installed program ran `demo` |
| The changelog | Met | |
