# B440: a dead holder was never dropped while one steward was down

**Found by** the eighth stewards' tester, a model. Cy approved an operator's guard, and Ann and Bo admitted its courier. With Ann down, the courier died and stayed present, so nothing was repaired. It came with B356's fix.

**Cause.** Cy did not copy the courier, and a steward watches only the servers in its list.

**Fix** (`roster/following.rs`). Cy copies it, and gives up the outvoted entry. An admission that is not in force is revoked. A server that is in force goes back to what the majority say, so it gets no vote against it.

**Not chosen.** If a missing entry counted as a silent vote, one steward could drop any server that was admitted while another was down.

**Cost.** The outvoted admission needs a majority of new approvals, should it be wanted later.

**Tests.** In `stewards::revocations`: `a_steward_that_was_outvoted_on_an_operators_house_…` and `a_server_stays_in_when_a_vote_…`, which failed before.
B356's test changed with it: Bo's approval is now accepted and stays a minority, and those of Ann and Cy are refused.
