# B1241: a failed post that is repeated from another home could share its number

**Found by** the model that fixed [B550](b550-repeat-moves-confirmed-entry.md).

**How it shows.** Post A fails, and a courier keeps its notice. B is confirmed as entry 2. A's notice turns up, and a repeat of A from another home prints 2 as well.

**Cause.** The other home guessed that A had been confirmed. In a second history, A is confirmed as 2, its signers' disks are rolled back, B is confirmed as 2, and A's notice turns up from one server that had it.
Every holder then has the same notices and pins in both, and the other home knows nothing else. The first history has few faults, so FEED4 forbids the answer 2. In the second, FEED3 demands it.

| Answer | Breaks |
|---|---|
| Move the entry, as 0.6 did | FEED3, and for B too |
| **Refuse** | FEED3, and for B too, but nothing untrue is said |
| Holders drop a notice that comes late | R18 in the second history |
| Print the shared number | FEED4. Both entries are listed as forked, and a correction must say which it means |

Only the home of the failed post can tell them apart, and there the entry moves. We first chose the shared number, and called the bug impossible to fix. A tester answered that a refusal is no wrong answer.

**Fix.** Such a repeat is refused, and so is its preview. The error gives the entry's label, and says to post it as a correction of that if it never printed a number.
A running client remembers the numbers that it was given, so B's own repeat still prints 2. That is not written down, since a seized disk would show who posted.

**Cost.** After a restart, or from another home, the repeat of a confirmed entry is refused while its number is shared ([B2521](b2521-repeat-is-refused.md)). Since B2120, the home of the failed post is refused too.

**Tests.** `feeds::repeats::another_home_is_refused_…` is the first history, and `a_confirmed_entry_that_comes_back_like_a_stranded_one_…` the second. The desks' checker has the new rule `Guess`.
