# Does a `pocket` client send more when it is busy, under faults?

**The lead.** In a check with real processes and faults, one `pocket` client of four sent 1.65 times as much in its busy seconds as in its idle ones (P6).

**Result: no byte follows demand, in the simulator.** `privacy::faults` runs one client in two copies of a world, with one seed and one course of faults. It is idle in one, and fetches without pause in the other.
Each run lasts 300 s, among 30 servers with round trips of 80 ms. Again and again, three servers are killed or frozen for up to 25 s. We compare the time, the guard and the size of every write of the client's.

| Who fails | Client | Busy twins that are identical | Idle twins with other random numbers that are | Idle clients send, B/s |
|---|---|--:|--:|---|
| Guards | Steady | 24 of 24 | 0 | 1,192 to 2,565 |
| Guards | Visitor | 24 of 24 | 22 | 3,816 to 5,165 |
| Middles and couriers | Steady | 24 of 24 | 24 | 730 |
| Middles and couriers | Visitor | 24 of 24 | 24 | 3,816 |
| Any | Steady | 24 of 24 | 2 | 730 to 1,652 |
| Any | Visitor | 24 of 24 | 24 | 3,816 to 5,007 |

**What can give 1.65.** Faults of guards alone make an idle client send up to 3.5 times its calm 730 B/s, over five minutes. A link that becomes active adds 2,600 bytes to six batches, and a new warm one sends 800 B/s for 25 s.
The same faults make fetches longer, so those seconds tend to count as busy. A comparison of one client's busy and idle seconds confuses the two, and twins do not.
That fits the lead, but we did not have its record, so it is not proved to be the cause.

**Wrong at first.** The first twins were never identical. Of 40 pairs with failing guards, the busy one sent more in 18 and less in 22, by ratios of 0.91 to 1.08. Idle twins with other random numbers gave 19 and 20, and 0.93 to 1.13.
The simulator was the channel. A machine had one stream of random numbers, so a fetch moved the wait before the next dial, and one more wake-up changed every later shuffle of tasks.
With `separate_random_numbers` and `keep_tasks_in_order` the twins agree exactly. A real client draws from the system, so it has no such stream.

**Not covered.** The simulator has no processor or TCP, so it cannot show a busy client that misses ticks or resends. No courier lied in these runs.

The quick test has four seeds, and a planted client that reconnects when a fetch is slow, which it must catch.
