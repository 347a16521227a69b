# B1583: busy while large holders retired (open), and B2000

**Found by** a model tester, on real processes.

**How it showed.** While holders with two thirds of the ring retired, most publishes failed as "busy" after a minute.

**Cause.** A stripe needs a rightful holder's receipt for 16 columns, and a retiring holder stays rightful.

**Tried, and undone.** When receipts fall short, the courier adds the signed word of each holder that takes no writes, for the same nonce. The check passes those over. A courier gains nothing by it: a friend who could sign that word could have signed a receipt. The courier now judges such receipts by the client's own function.

**Not built.** Drawing other randomizers until a stripe suits the ring. Randomizers are sealed by the same rule, so by calculation under half of the draws would do.

**Why it was undone (B2000).** A model tester published while the large holders retired, and killed 3 of 33 servers: 4 of 4 files were lost. The check still took the retiring holders for the largest tenth, so nothing bounded the next largest. A refusal is the lesser bug. Another try must work out that tenth among the holders that take writes.

**Test.** `room::known_bug_b1583_…`.
