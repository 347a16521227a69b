# B2260: a guard could withhold the roster from a visitor

**Found by** a model that reviewed changed tests. It was the cost of [B1167's fix](b1167-a-fast-clock-dials-other-guards.md), which deleted the test of the old rule.

**Cause.** A visitor has one guard, and only guards brought the roster. Old lists look the same whether that guard withholds the news, the reader's clock is fast or the stewards' is slow. 0.6 asked other guards in all three cases, and so gave sound visitors away. It also missed a guard that passed on lists, and kept back a revocation.

**Fix.** Each visit asks a courier, with `Errand::Roster`. No guard sees that, so it needs no suspicion and no clock, and the answer is checked like any update.
The question names the client's versions, which its guard could make unique. So it has a steady tail to itself. It waits 40 s for the guard's recap, and then a random time.

**Wrong guess.** That the visitor must tell the three cases apart, and so needs a new field in its home.

**Cost.** A new errand, which couriers on 0.6 refuse. Each visit takes one short-lived steady tail ([at first two](b2641-roster-check-delays-feeds.md), after a refusal): 12 to 18 s on `reader`, and 90 to 124 s on `pocket`. That courier learns that someone behind its middle began a visit in the last few minutes.

**Left.** [B2542](b2542-what-a-courier-cannot-bring.md).

**Test.** `visits::one_guard::b2260_…`, in which a guard lacks a revocation. In its control the couriers refuse, and the visitor stays behind.
It replaces an expected failure that demanded dials to other guards, which `b1167_…` forbids for the same inputs.
