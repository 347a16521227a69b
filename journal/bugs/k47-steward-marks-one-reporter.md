# K47: a steward that hid from the others could mark one reporter

**Found by** the developers, models. A steward that the others find down signs for one reporter alone. Other reporters excuse its signature, so nobody is warned, and a courier knows that reporter's tokens by it.

**Cause.** Each client judged for itself who is down, and a steward that answered it was not.

**Fix** (`roster/absence.rs`). Each steward's list names the stewards that have missed a probe in the last ten minutes. A client leaves out the signature of one that a majority name, as every other client then does.
For its mark to be shown, the steward must stay up for longer than the other reporters take to ask again, and they are warned.

**Not chosen.** Refusing the signature of a steward that the views call silent: it need only be up for the seconds of one draw. Asking for views before each payment tells the stewards when somebody publishes.

**What failed.** Guards send lists only when the roster changes, so running clients never heard. Absence is now part of the roster.

**Cost.** Two more versions of the roster for each outage of a steward. `steward status` on 0.4 shows the mark as a `minority` pass. It takes a majority of upgraded stewards, and an upgraded client.

**Tests.** `passes::stewards::a_steward_that_signs_for_one_reporter_alone_does_not_mark_them` was the known-bug test. The one before it checks the ten minutes.

**What has no fix.** A copy of a home can still learn that a token is spent. It has all that its owner had, so it can offer the token, and the witnesses must refuse it or let it pay twice (PASS1).
