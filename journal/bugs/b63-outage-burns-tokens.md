# B63: an outage made a memo of one token cost five

**Found by** the feeds tester, a model.

**How it showed.** With half of the holders down, the memo failed. Its repeat left five tokens fewer.

**Cause.** A token whose witnesses were silent was given up for another every ten seconds, although all fared alike.

**Fix.** Before giving one up, the client checks a random stripe's name, which shows how many holders are silent. With over a quarter silent it keeps the token.

**Cost.** One more errand for each token that is given up. Couriers of 0.4 report no silent holders, so through them it is as before. A single token that lacks witnesses in a small outage is still lost (K18).

**Test.** `setbacks::a_memo_that_is_tried_while_half_the_holders_are_down_costs_one_token`.
