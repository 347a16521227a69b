# Measuring feeds on real processes

**Problem.** The simulator showed stories arriving soon after their editions, but only for readers who never read and had long been online.
`bench --mode news` adds reading, a fresh start and repeated raids. Waits below run from edition to ready, less size over half the rate.

**The first workload was wrong, and showed a real cost.** Its readers chose a listed story every 10 s, and so downloaded one that was on its way again and again.
Fetching ahead gives way to that: the p99 was 151 s, and 73 of 508 deliveries had not come after ten minutes. A story that the reader fetches does not become ready, because
that would record that it was opened (R21), and a courier would see the fetch ahead stop. We kept that. A benchmark reader now downloads such a story once, and
half of the followers never read, so that the two causes of waiting are reported apart. No delivery has failed since.

**The circuit's lifetime.** Three runs of each side by side, with 450 clients. One run with the longer life had not finished after 580 s, and was stopped.

| Short-lived circuit | Reader away, p99 | Reading, p99 | Checking ten feeds, p50 | Other fetches' added wait, p50 / p99 |
|---|---|---|---|---|
| 25 to 35 s (`507a3a0`) | 51, 63 s | 71, 111 s | 247 s | 0.24 / 0.71 to 0.76 s |
| **12 to 18 s** | 21, 21, 32 s | 45, 46, 54 s | 136 to 145 s | 0.30 / 0.85 to 0.92 s |

The second side also had the trimmed padding of `200177b`, so the 0.06 s that other fetches lose may come from either change.

**News and backlog were mixed up after a start.** A notice counted as fresh if its feed had been looked up. So an announced story waited for all ten first lookups, while old
stories that a lookup found went ahead of the other lookups. Since `50dabf5`, announced stories are fresh and looked-up ones are not.

| While the client checks its feeds | p50 | p99 | The check itself, p50 |
|---|---|---|---|
| Before, four runs | 108 to 126 s | 218 to 234 s | 136 to 145 s |
| **After**, three smaller runs | 29 to 35 s | 96 to 116 s | 204 to 209 s |

The check is slower because a 1 MB story now takes its four circuits first. Most of these samples are that story, and half are from readers who keep reading.

**Still slow.** Each follow needs a circuit of its own for its first lookup, which takes half a second of the circuit's 15. Sending every client every feed's newest notice would
remove those lookups, but is about 10 MB at 40,000 feeds: ten minutes of half a `reader` lane. It was not built.

One more run before that change, on an overloaded machine, gave a p99 of 27 s for readers who were away and 63 s for those who read.

**Two runs are too few for a link score.** The first two on `pocket` gave 0.67 and 0.66 between relays, from 104 windows. Ten new runs gave 0.54 and 0.52, and all twelve 0.52 and 0.50.
The two runs of a lone `reader` have not been repeated.

**Which code.** In `measurements-0.3.md`, News ran `507a3a0` with the changes that became `200177b`. The 10,000 entries were read at `5896ec7`. The rest ran `50dabf5`.
