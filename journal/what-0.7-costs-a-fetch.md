# What 0.7's fixes cost a fetch

`bench --mode raids --files 20 --size-max 300KB --fetches 300`, on an otherwise idle machine with 32 cores. Each run has 120 steady readers, 60 servers, one raid and about 420 fetches. The two commits took turns, and no fetch failed.

| | aa29a632 | 692791b1 |
|---|---|---|
| Added wait of the slowest 1%, s | 0.90, 0.91, 1.02 | 0.82, 1.03, 0.98 |
| Servers' processor time, ms for a reader's second | 7.3, 7.4, 7.5 | 7.8, 8.0, 7.6 |
| Sent by servers, KB for a reader's second | 224, 194, 209 | 222, 224, 219 |

The waits do not differ. Processor time rose by about 5%, which is not traced. Both commits send more here than the budget of 120 KB, and that was not looked into.

The default benchmark was tried first, and did not end within the 130 s that I gave it. Visits, posts and publishes were not compared.

## Later commits

The same command, on a host that other work sometimes slowed. No fetch failed.

| Candidate | Added wait of the slowest 1%, s | That of aa29a632 beside it | Worst fetch, and aa29a632's |
|---|---|---|---|
| bd16d191 | 0.99, 0.75, 0.93 | 0.94, 0.81, 0.87 | 1.76, 1.13 |
| ccab745a | 0.94, 0.98, 0.83 | 0.89, 0.87, 0.83 | 2.90, 1.20 |
| c7a7d31a | 0.89, 0.84, 0.95 | 0.83, 1.02, 0.85 | 1.19, 1.72 |

At ccab745a servers took 8.5, 10.5 and 9.7 ms for a reader's second, against 6.9, 9.0 and 9.8. The worst fetch is not traced.
