# B40: "listed" after a revocation, and "approved" for a withdrawn move

**Found by** the operators tester, a model.

**A server that was revoked while unreachable said that it was listed.** Nobody probed it any more, and it asked the stewards only once it knew that it was out. It now calls any steward that has stopped calling it.
Test: `stewards::decisions::a_server_that_is_revoked_while_cut_off_hears_of_it`.

**A plain `server apply` withdrew a waiting move.** It replaced the application with one that was granted already. Such an application now leaves the queue alone, and is told that a change waits.
Test: `a_waiting_change_outlasts_a_plain_application_but_not_a_revocation`. Each test fails with its fix taken out.

**Cost.** To withdraw a change, a volunteer applies for another, or asks the stewards to reject it.
