# B1583: busy while large holders retired, and B2000

**Found by** a model tester, on real processes.

**How it showed.** While holders with two thirds of the ring retired, most publishes failed as "busy" after a minute.

**Cause.** A stripe needs a rightful holder's receipt for 16 columns, and a retiring holder stays rightful.

**Tried, and undone.** When receipts fall short, the courier adds the signed word of each holder that takes no writes, for the same nonce. The check passes those over. A courier gains nothing by it: a friend who could sign that word could have signed a receipt. The courier now judges such receipts by the client's own function.

**Not built.** Drawing other randomizers until a stripe suits the ring. Randomizers are sealed by the same rule, so by calculation under half of the draws would do.

**Why it was undone (B2000).** A model tester published while the large holders retired, and killed 3 of 33 servers: 4 of 4 files were lost. The check still took the retiring holders for the largest tenth, so nothing bounded the next largest. A refusal is the lesser bug. Another try must work out that tenth among the holders that take writes.

**Fix.** The stewards now say who retires ([B2004](b2004-no-bound-under-30.md)). The bound and the largest tenth are worked out among the others, and a receipt counts as rightful if it will be once those holders have gone. Both go by the same roster, so B2000 cannot return.

**Left.** If most holders begin to retire while most stewards are down, publishes are still refused.

**Tests.** `repair::uneven::b1583_…` heard "busy" before. `b2004_and_while_retirements_last` is B2000's case.
