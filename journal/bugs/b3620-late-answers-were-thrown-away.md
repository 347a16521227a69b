# B3620 to B3622: a slow read was asked again too late, and its first answer thrown away

**Found by** [tracing real visits](../a-fetch-hop-by-hop.md) with a tenth of the servers down. The nine slowest fetches all had reads that were asked again. [The decision](../changes-of-tail.md) has the figures.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| B3620: a read that was stuck at its courier as the tail ended lost 0.5 to 0.75 s more | At a handover the dispatcher relied on the old tail for every read that was old enough to be answered, even if cover was coming in its place. It asked again only after the last cell | Once such cover comes, the next tail is asked too | `dispatch::tests::b3620_…` |
| B3621: a fetch took 5.5 s, although its last bytes had come after 2.5 | A read that had been asked again elsewhere was no longer listened for. The second courier then met the same dead holder | Whichever circuit brings a byte first counts | `dispatch::tests::b3621_…` |
| B3622: when both tails changed together, one new tail sometimes got all of a fetch, which cost 0.23 s | The dispatcher's thread could wake between the old tail's end and the new one's opening, and found only the other leg | The new tail is opened first | None: the simulator has one thread |
