# Pushing a rush until it breaks

**The question.** On real servers with the second fleet's ports and plans, what gives way first as a rush grows, at what load, and does it come back by itself?
Our one machine is shared and was fully busy, so it cannot tell a full port from a late process. Each load therefore gets a calm machine of eight cores, with a whole small fleet on it.

## Method

Sixty real servers: 26 guards, 17 middles and 17 couriers, with about the second fleet's shares of ports and plans, each at an eighth of its size. Purses began full. The smallest plan that a server takes is 1.1 TB, so 1.2 stood for 2.
Load 1 is the weekly rush's density: 500 visitors in ten minutes, who each read a summary and 20 MB. Beside them were 25 steady readers, ordinary visitors and two reporters. A tenth of the servers failed at second 300, half of them silently.

It ran on loopback with no added delay, on AMD EPYC virtual machines whose speeds may differ twofold. Each row is one run, before or after [B5025's fix](a-rush-on-savings.md), and without B5470's. No byte was wrong.
**Runs were stopped 270 to 300 s after the last arrival.** Whoever still waited is not counted, so the waits are too good wherever few have ended.

| Build, load | Ended, of about | Failed | Report: p50 / p90 / p99, s | Visits at the peak | Steady p99, s | Publishes failed | Cores busy at the peak |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before, 1 | 245 of 500 | 0 | 496 / 598 / 629 | 10 | 0.7 | 0 of 13 | 48% |
| Before, 2 | 374 of 1,000 | 0 | 574 / 622 / 629 | 0 | 0.9 | 0 of 12 | 51% |
| **After, 1** | 438 of 500 | 0 | 263 / 299 / 519 | 442 | 4.1 | 0 of 10 | 67% |
| After, 2 | 488 of 1,000 | 0 | 294 / 501 / 698 | 400 | 4.5 | 5 of 8 | 89% |
| After, 3 | 44 of 1,500 | 7 | 57 / failed / failed | 308 | 10.7 | 6 of 7 | 100% |
| After, 5 | 114 of 2,500 | 20 | 625 / failed / failed | 298 | 12.2 | 10 of 12 | 100% |
| After, 1, on two cores | 479 of 500 | 474 | failed / failed / failed | 314 | 22 | 0 of 6 | 100% |

## What gave way

| Load | What | Did it come back? |
|---|---|---|
| 1, before | Visits, while guards had 60% of their lanes free (B5025) | Not while the crowd stayed |
| 1 | One small courier's plan ended its links 40 times ([B5473](bugs/b5473-received-blocks-end-links-on-a-small-plan.md)). Steady readers' median rose from 0.3 to 1.6 s a little after repair was due, which it had not before the fix. That was not traced | The courier did once. The readers had not, 90 s after the crowd left |
| 2 | Publishes ([B5471](bugs/b5471-publishes-fail-in-a-rush.md)), which did not fail before the fix. Middles and couriers with no plan were full of steady lanes | Not seen |
| 3 | Processor time, and then reports. In 870 s only 37 of 1,500 had theirs. No steady fetch failed | Not seen: the crowd still waited |
| 1, on two cores | Processor time ([B790](bugs/b790-lending-ignores-processor-time.md)), and then nearly all circuits. Guards kept 300 visits' links that carried nothing | Yes, within a minute of the crowd's leaving |

So fetches first fail between two and three times the weekly rush, and there the machine was full. **These runs do not show where ports alone would fail them.** By the model, 0.6% could not fetch 20 MB at load 2, and 6% at load 3.

## Where the time goes, at load 1

| | |
|---|---|
| The limit | 244 s, which is 20 MB on `walk` and the steady lane together. Early visitors get faster steps |
| The report: half, 90%, 99% and the last of those that ended | 263, 299, 519 and 599 s |
| The summary, likewise | 3.7, 8.2, 11.9 and 13.6 s |
| Of the mean visitor's 256 s | 25 s short of a tail ([B5472](bugs/b5472-visits-lack-tails-in-a-rush.md)), 17 s with no visit, and the rest on a whole lane or in its own pause |
| Machines, at the peak | Servers used 3.2 cores and clients 2.0, of 8. Servers sent 200 MB/s. Disks were not measured |
| Lanes booked at the peak: guards, middles, couriers | 92, 99 and 98% with no plan, and 59 to 84% with one |
| Why the slowest tenth were last | They had no visit for 160 s on average, and so only the steady lane |
