# B3011: ordinary turnover made a half-empty network say "full"

**Found by** a model tester, on real processes. 44 of 60 servers were replaced, four at a time, and 10 KB was refused.

**Cause.** [B2004](b2004-no-bound-under-30.md)'s fix took the tenth from all admitted servers, and one that has left stays admitted for 30 days. A tenth of 104 was 11 of the 40 holders that ran. That drove the bound to its floor, and left no safe room.

**Fix.** Stewards call a silent server away once another has taken its place, or after three days. It then counts in no tenth. [standings](../standings.md) has the rule and the options.

**Cost.** A server that is away takes 12 more bytes in each steward's list. The bound can rise when servers go away, which moves blocks back to the large disks.

**Left.** A fleet that shrinks without replacements still loses room for three days (B1703).

**Tests.** `stewards::standings::b3011_…` fails without the rule for replaced servers. `stewards::standings::b2004_…` fails if half an hour's silence is enough by itself.
