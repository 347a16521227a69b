# B401: holders that retire together take the spent tokens with them (open)

**Found by** the core's tester, a model. A pass of 64 tokens was used up among 30 holders. Six joined, and the 30 retired and were switched off together. A copy of the home then stored 3 more stripes, and 7 in a second run. Switched off five at a time, they lost no token.

**Cause.** A retired holder keeps its seats until it is dropped, and retiring hands over only blocks. If all of a group's last seats are then revoked, the group starts empty.

**No fix was built.** These were weighed, by reading:
- *Retiring holders give up their seats.* This removes the cause. But seats follow from the roster, which does not say who retires, so it needs a new roster format that 0.4 would read differently.
- *A retiring holder sends its table to the heirs.* It cannot know them, since others may be retiring too. It also goes on signing after "safe to switch off", and an entry that only one operator has sent is kept only in memory.
- *A group whose seats are all revoked stays stopped.* Revoking is the only way to restart a group after a real loss (K44), so tokens would be refused for good.

**Test.** `seats::known_bug_b401_a_token_stays_spent_when_all_its_witnesses_retire_together`.
