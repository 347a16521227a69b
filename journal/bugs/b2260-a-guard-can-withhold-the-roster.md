# B2260: a guard can withhold the roster from a visitor (open)

**Found by** a model that reviewed changed tests. It is the cost of [B1167's fix](b1167-a-fast-clock-dials-other-guards.md), which deleted the test of the old rule.

**Cause.** A visitor has one guard. Old lists look the same whether that guard withholds the news, the reader's clock is fast or the stewards' is slow. 0.6 asked other guards in all three cases, and so gave sound visitors away.

**Weighed, and not built.** For a new home the cases cannot be told apart. A home that returns could store how far its clock was from the lists, and ask others once that gap grows by hours. That needs a new field in homes and browsers, and a reader who changes the clock would still be shown. A wider fixed margin only moves B1167.

**Test.** `visits::one_guard::known_bug_b2260_…`.
