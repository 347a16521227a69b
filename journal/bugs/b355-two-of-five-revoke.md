# B355: two of five stewards put a server out

**Found by** the seventh operators' tester, a model. Three of five admitted a server, and two of those proposed to revoke it. A fourth steward returned, and the server was out for good. It came with B37's fix.

**Cause.** A proposer gives up its vote for the admission once that can be spared. Each of the two counted the other's vote as one that stays.

**Fix** (`roster/revoking.rs`). The vote of another proposer no longer counts.

**Cost.** Such proposals wait until a majority who have proposed nothing list the server.

**Still open.** If a fourth steward lists the server and the fifth has been down since its admission, two that are told to revoke it in the same second each count on the other, and it is out.
Closing that takes the round of asking that front pages have, before every revocation. It was not built.
On real programs the tester's script now passes 4 of 4 tries of the first case, and fails 1 of 4 of this one.

**Tests.** In `stewards::revocations`: `two_of_five_who_propose_a_revocation_do_not_count_on_each_others_votes`, which failed before, and `known_bug_b355_…`.
