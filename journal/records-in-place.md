# TLS records in place gained too little to keep

**Problem.** A visit's MB cost servers 18 to 20 ms on 0.8, against a mark of 14 and a limit that had been put at 7. That is `bench --mode cover --clients 200 --duration 25s`, on 60 servers.

**Decision.** Records in place (43c2abdb) were built, measured and taken out again, in the commit "Leave TLS records to rustls again". They gained about 5%, and made the nonces and key changes of every connection ours. Only the shared buffers stay.

**The mark is missed.** With both it cost 16.4 to 17.2 ms, where 0.8 had 17.4 to 18.5 on the same machine, so it is now about as in 0.8. What stands in the way is the number of batches.

## The cost follows the batches

0.7 and 0.8 cost about the same for each second of a visit. 0.8's burst carries a third less in as many batches, so each of its MB bears half as many again.
Servers make about 370 writes for a visit's MB, and as many reads. In 20,000 traced writes, a third had under 1 KB, three tenths up to 3 KB, and a quarter over 20 KB. Any other call is made a tenth as often, or less.

| Floor for one MB, with [the times of the parts](relay-cpu.md#the-roofline) | ms |
|---|--:|
| 370 writes and their reads, at 17 to 25 µs | 7.2 |
| AES | 0.9 |
| 2,400 wake-ups a second | 0.5 |
| Dials | 0.3 |
| The fleet's own upkeep | 1.1 |
| In all | **10** |

So the limit of 7 was that of the faster burst, and we are at 1.7 times today's.

| Of the servers' samples under `perf`, % | 0.8 | With records in place |
|---|--:|--:|
| The kernel | 43 | 43 |
| The C library, mostly copies and the allocator | 15 | 13 |
| The program | 42 | 44 |

Those two profiles had different loads beside them. In the second, ciphers have 12%, copies 9, tokio 9, the relay 10 and the allocator 3. No function of ours has over 2.3%: each waits for its first touch of a link's memory.

## What was changed

- **Records in place** (43c2abdb). rustls read 4 KiB at a time, gave each record a buffer of its own, and kept kilobytes of state for each connection. Now it only shakes hands and derives keys, through its interface for kernel TLS.
  `net/src/tls/records.rs` seals and opens the records, in two buffers that a thread's connections share. The bytes on the wire are the same.
- **Shared buffers for large batches** (f31d4dae). Each link had two of its own. It now takes the one that another link has just sent.

**What the first costs.** We now own the count that makes each nonce, and the change of key after 2²⁴ records. [An earlier entry](relay-cpu.md#what-failed) declined that for a tenth, and the gain is no more.
The tests hold our records to rustls's own in both directions, through changes of key by either end, and change or cut a record at each of its bytes. Networks with a third of their servers on 0.8 had no failure.
A record that does not open now ends the connection without an alert, and a handshake may have 8 KiB, where it could have 64.

## What each gains

On a calm 32-core AMD EPYC machine, in turn:

| Three runs each | 0.8 (f07b5093) | Both changes |
|---|---|---|
| A visit's MB, ms | 17.96, 17.42, 18.49 | 17.21, 16.36, 17.21 |
| A second of a visit, ms | 11.9, 11.5, 12.2 | 11.4, 10.8, 11.4 |
| An idle reader-second, ms (`--mode idle --servers 12 --clients 2000`) | 0.72, 0.82, 0.83 | 0.82, 0.73, 0.82 |

| The same with `--duration 15s`, later | A visit's MB, ms | A server's peak memory, MiB |
|---|---|---|
| Records in place alone | 16.09, 16.32, 18.11 | 37.4, 37.3, 37.3 |
| And shared buffers | 16.17, 18.36, 17.37 | 36.7, 36.6, 36.2 |
| And huge pages for the heap | 15.51, 16.27, 16.69 | 40.1, 39.3, 39.1 |

That machine's runs differ by a tenth, so it shows 4 to 7% for both changes, nothing for idle readers, and no time gained by the buffers alone.

To tell smaller steps apart, a third of each house ran each program **in one network**, and the thirds changed places between three runs. That was on an Intel Xeon with a load of about 60 on 32 cores, so only the ratios count.

| Processor time for each write | Against | Three runs |
|---|---|---|
| Records in place | The commit before, nearly | 0.91, 0.87, 0.86 |
| Records in place | 0.8 | 0.89, 0.90, 0.88 |
| Shared buffers | Records in place | 0.98, 0.97, 0.97 |
| Huge pages | Records in place | 0.88, 0.95, 0.96 |

The buffers stay for that, and for about 1 MB of each server's memory.

## Wrong guesses, and what was left

- **We expected a fifth from the records.** Copies were 9% of the profile before and after. What costs is the first touch of cold memory, and when one copy goes, the next reader pays for it.
- **We took the busy machine's 12% for the result.** The calm one, with another processor, gave less than half of it. We did not find out why.
- **Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=8388608`) gain about 5%, for 3 MB in each server with one thread in each pool. glibc takes that setting only from the environment, and it was not built in.
- **Full link-time optimisation** was not timed. Its build had not ended after 290 s on 32 cores, where the usual one takes 100.
- **Fewer batches** are the one large step left. Two in three writes have under 3 KB and cost nearly as much as a full one. Halving those would save about a quarter, by calculation, and add to the wait at each hop. So it was not tried.
