# B2063: on full middles a reader steps down, and a port is passed

**Found by** a model, who ran [B2062](b2062-reads-moved-between-slow-couriers.md)'s scene on more seeds. Both faults are on c96b95fa too.

**The port.** On 2 seeds of 23 a middle passes its bandwidth over 5 s, by 0.3% at most. Calls usually leave 2.5% of the port for their bursts. But they always have 30% and lanes may have 70%, so a full middle leaves nothing.

**Tried.** We let calls fall to 27.5%. These are seeds 9 to 20:

| | Fullest port | Seeds that pass it | Slowest reader's share of its lane, but for seed 9 |
|---|---|---|---|
| Now | 1.0014 | 2 | 0.44 to 0.49 |
| With 27.5% | 0.987 | 0 | 0.43 to 0.48 |

So that is the cause. But seeds 4 and 6 then give 0.438 and 0.432, where B590's test demands 0.45. It was kept only once [overload wasted less](b3101-overload-wasted-blocks.md). On seeds 3 to 26 the fullest port was then at 0.985.

**The reader.** On seed 9 one gets 0.12 of its lane, which is `pocket`'s rate. Its status says "full" before any fetch begins, so the reads are not the cause: it was refused while 36 readers joined six nearly full middles.

**Its cause, from traces of three seeds.** Five guards were full, and the sixth let the reader in. Then one hop behind it refused, so all six counted as tried. The reader stepped down 6 s after the first refusal, but a first tail takes up to 5 s, and a second try longer.

**Fix.** Once two guards have refused, a reader that one has let in waits 12 s. Before, 3 of the seeds from 9 to 24 had a reader on `pocket`. Now none from 3 to 26 has.

**Cost.** Where guards have room and all middles are full, a reader may wait 6 s longer for `pocket`. Beside full lanes, calls have 27.5% of a port, not 30%.

**Tests.** `capped_holders::b2063_…`, which was an expected failure, and `guards::tests::b2063_…`.
