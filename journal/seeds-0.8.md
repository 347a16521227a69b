# Seeds and old reproductions on 0.8

But for the first section, a model that wrote none of the code ran these, on a machine with three to six times as many runnable threads as cores. Neither commit is the last of 0.8, and 72ed4441 adds the two-minute burst.

## 5,000 seeds on the last code

`seeds run` on 24cbdc95, from 900,000,000 above the start of each range. **Nine failed.** None lost data or gave wrong bytes.

| Range | Seeds | Failed |
|---|--:|---|
| 0 | 2,600 | |
| 1,000,000,000 | 1,100 | 1900000010, where [the checker missed a proof](bugs/b4140-the-checker-misses-a-proof.md). And eight in which [hung disks failed a publish](bugs/b4141-hung-disks-outlast-a-seal.md): 1900000309, 363, 569, 665, 976, 996, 1015 and 1096 |
| 2,000,000,000 | 1,000 | |
| 9,000,000,000 | 80 | |
| 10,000,000,000 | 150 | |
| 20,000,000,000 | 70 | |

## Earlier seeds

`seeds run`, from 800,100,000 and 800,100,100 above the start of each range on 8356e046, and from 800,200,000 above it on 72ed4441. That makes 798.

| Range | On 8356e046 | On 72ed4441 | Failed | Core-seconds each (20 seeds) |
|---|--:|--:|--:|--:|
| 0 | 178 | 77 | 0 | 4.7 |
| 1,000,000,000 | 139 | 56 | 0 | 6.3 |
| 2,000,000,000 | 100 | 37 | 0 | 10 |
| 9,000,000,000 | 51 | 20 | 0 | 20 |
| 10,000,000,000 | 44 | 20 | 0 | 25 |
| 20,000,000,000 | 54 | 22 | 1 | 18 |

None lost data or gave wrong bytes. In 20800100104 a gang made three publishes fail: [B4020](bugs/b4020-a-parked-stripe-fails-a-publish.md), since fixed.

## Reproductions

All of this section is on 8356e046, but for its last paragraph.

**0.7's bugs.** The seven scripts passed three times of three. With a slow guard, the slowest visitor took 20 to 25 s, against a limit of 30.
The eight samples of B3004 read truly on the local page in Chromium: the ticked box, μg, both minus signs, the quoted lines, and marks for the hidden row and both pictures.

**Older bugs.** Of 175 scripts, 157 passed at once, and none shows an old bug again. The other 18 are below. Nobody else has checked the copies.

| Scripts | What happened | Then |
|---|---|---|
| `growth`, `growth_retire`, `self_eviction`, `one_bad_route_resends_for_ever`, `slow_disks_hold_repair`, `retire_after_growth` | Their set-up no longer fits, since publishes stop at 55% | Pass with every capacity multiplied by 80/55 |
| `grow_full_store` | Losing two holders no longer fills a store | A copy that loses four, in three steps, passes |
| `one_house_publish`, `transient_read_errors`, `check_calls_whole_file_unreadable` | `server status` printed nothing. Three separate networks did so within 10 s, which suggests a stall of the machine, but the error was not kept | Pass on a second run, still on crowded cores |
| `folder_fetched_twice` | The fetch ended before the script could kill it | The same |
| `false_totals_crash_client` | It speaks 0.6's control protocol | Passes with that byte changed |
| `no_spare_path` | It took eight servers for the six middles | A copy that counts only connections that keep sending passes |
| `ready_story_not_kept` | It waits for four stories, and three fit. 0.7 gives no verdict either | A copy that wants every ready story kept passes |
| `last_visit` | It looks for a frame that clients no longer send. So it does on 0.7 | No verdict |
| `one_courier`, `all_eight_guards_down`, `sheets_show_other_values` | They fail [as they did on 0.7](seeds-0.7.md) | Not run again |

`visitor_memory` passes, but speaks a protocol version that servers refuse. A copy with today's version passes too.

Seven more need builds of 0.3 to 0.5, and were not run so. With 0.7 in place of 0.5, four of the five on upgrading stewards pass. The set-up of `upgrade_undoes_decisions` fails while all still run 0.7.

On 72ed4441, 27 scripts passed once more: 0.7's seven, and some on visits, links and paid publishes. `pocket_goes_offline_when_warm_links_open` takes 15 minutes and was given ten, so it has no verdict there.

## Two false alarms

- With one courier left, one publish of three still gets a key. That looked like a gap in the second seals. But middles can second, and 0.7 does the same. By reading, that publish uses randomizers that were stocked earlier.
- When four of eight holders die at once in a full network, they stay on the roster, and a quarter of the blocks stay at one copy, with alarms. On 0.7 it is 30%. With three dead, 0.8 restored every block in 12 s, where 0.7 ran out of room and left half of them short.
