# B5060: on a line that is slow or drops out, a client keeps changing guard (open)

**Found by** two model testers, on real processes: up to 23 changes in four minutes, and fetches failed.

**Cause, from reading.** A link takes its round trip once, when it opens, and as 2 s at most. So each new guard is overdue before its first batch can come.

**To try.** Keep one running estimate of the line, derive every wait from it, and try the same guard on a second connection first. No fix has been tried.

**Test.** `poor_lines::known_bug_b5060_…`.
