# B250: retired holders count as lost, and at half they stop feeds

**Found by** a tester of the feeds' fixes, a model. Eight holders joined and the eight founders retired, with no fault. Posts and closings failed, and after a rolling restart a new follower listed nothing.

**Cause.** The fix of B210 needs over half of the admitted holders. The roster cannot tell a retired server from one that is down, and keeps both for 30 days.

**Not fixed.** A fix needs a signed farewell in the roster, or stewards that revoke a server once it has retired and gone. Neither was built. Undoing B210's fix would bring back lost posts, while this loses nothing and ends when the stewards revoke the retired servers. Their guide now says so.

**Tests.** `feeds::outages::known_bug_b250_feeds_go_on_after_half_of_the_holders_have_retired`, and `feeds_go_on_once_the_retired_holders_are_revoked` for the way out.

## Fixed

A holder that has handed everything over tells the stewards (call 101) before `server retire` says that it is safe to switch off. Each steward then asks it every second whether that still holds (call 102), and revokes it once it has been silent for the grace period.

**Turned down.** Revoking at the farewell: `retire --cancel` would stop working. Having holders leave retired ones out of their own counts: a poster works out the sample's quorum from the roster.

**Cost.** A server that has retired and stays off for the grace period must apply again. `retire` waits up to 3 s for a steward that is down.
A steward keeps farewells in memory, so if most are down or restart just then, they must still revoke by hand.

**Tests.** `feeds::outages::feeds_go_on_after_half_of_the_holders_have_retired` and `a_server_that_takes_its_retirement_back_is_not_revoked_when_it_fails`.
