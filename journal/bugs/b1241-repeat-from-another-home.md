# B1241: a failed post that is repeated from another home can share its number (no fix)

**Found by** the model that fixed [B550](b550-repeat-moves-confirmed-entry.md).

**How it shows.** Post A fails, and a courier keeps its notice. B is confirmed as entry 2. A's notice turns up, and a repeat of A from another home prints 2 as well.

**Why no fix is possible.** In a second history, A is confirmed as 2, its signers' disks are rolled back, B is confirmed as 2, and A's notice turns up from one server that had it.
Every holder then has the same notices and pins in both, and the other home knows nothing else. The first history has few faults, so FEED4 forbids the answer 2. In the second, FEED3 demands it.

| Answer | Breaks |
|---|---|
| Move the entry, as 0.6 did | FEED3, and for B too |
| Refuse | FEED3, and for B too |
| Holders drop a notice that comes late | R18 in the second history |
| **Print the shared number** | FEED4. Both entries are listed as forked, and a correction must say which it means |

Only the home of the failed post can tell them apart, and there the entry moves.

**Tests.** `feeds::repeats::known_bug_b1241_…` is the first history, and `a_confirmed_entry_that_comes_back_like_a_stranded_one_…` the second. Both check the holders' disks alike.
