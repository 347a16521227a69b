# B1583: busy while large holders retired

**Found by** a model tester, on real processes.

**How it showed.** While holders with two thirds of the ring retired, most publishes failed as "busy" after a minute.

**Cause.** A stripe needs a rightful holder's receipt for 16 columns, and a retiring holder stays rightful.

**Fix.** When receipts fall short, the courier adds the signed word of each holder that takes no writes, for the same nonce. The check passes those over. A courier gains nothing by it: a friend who could sign that word could have signed a receipt. The courier now judges such receipts by the client's own function.

**Not built.** Drawing other randomizers until a stripe suits the ring. Randomizers are sealed by the same rule, so by calculation under half of the draws would do.

**Cost.** One more round of calls and up to 5 KB, only where the write failed before. The reporter and the courier need 0.7.

**Tests.** `room::publishes_go_on_while_holders_with_most_of_the_room_retire`, and `a_courier_can_pass_a_rightful_holder_over_only_on_its_own_word_for_that_nonce`.
