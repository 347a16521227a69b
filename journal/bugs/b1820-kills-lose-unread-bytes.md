# B1820: a kill loses the count of unread bytes (fixed in part)

**Found by** [a review](b820-hints-and-bills.md), by a model. A server that was killed every 15 s took in 118% of its share. `quota::no_31_days…` had been fitted to pass.

**Cause.** The system takes bytes in before the process reads them, and the allowance starts at nothing after a kill.

**What failed.** Each socket paid 128 KiB before its first read. The test then kept the limit, where it had passed it by 5.6%. But a server that has just started then hears nothing until it has paid for its peers:

| Allowed in each month | Sockets | Until the last may read |
|---|---|---|
| 427 GB | 60 | 50 s |
| 427 GB | 2,000 | 1,680 s, so the stewards would drop it |
| 10 TB | 2,000 | 72 s |

Buffers also grow past 128 KiB. It was not kept. A file would not do either, since what comes after its last write is lost alike.

**Fix.** Each start owes 1 MiB of received bytes, for all sockets together. That is two and a half times what a kill was measured to lose. Since B5022 a debt holds up no probe or handshake, so it only slows large reads, for 7 s on the smallest plan.

**Left.** A kill in the middle of a large publish can lose up to 6 MB, and a process that lives for less than those seconds does not pay in full. The plan's margin covers about a thousand such kills a month.

**Test.** `b1820_nor_do_they_if_each_kill_loses_full_buffers`.

## B772: slow reading in place of a refusal

This breaks no promise. The month's limit holds, and a courier passes over a holder that has not signed in 2.5 s. A refusal would save nothing, as the block has come in by then. It is now a limit in the volunteers' guide.

`known_bug_b1820_…` shows what is left, with 6 MiB for each kill, of which a start pays for one.
