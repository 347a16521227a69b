# B250: retired holders count as lost, and at half they stop feeds (open)

**Found by** a tester of the feeds' fixes, a model. Eight holders joined and the eight founders retired, with no fault. Posts and closings failed, and after a rolling restart a new follower listed nothing.

**Cause.** The fix of B210 needs over half of the admitted holders. The roster cannot tell a retired server from one that is down, and keeps both for 30 days.

**Not fixed.** A fix needs a signed farewell in the roster, or stewards that revoke a server once it has retired and gone. Neither was built. Undoing B210's fix would bring back lost posts, while this loses nothing and ends when the stewards revoke the retired servers. Their guide now says so.

**Tests.** `feeds::outages::known_bug_b250_feeds_go_on_after_half_of_the_holders_have_retired`, and `feeds_go_on_once_the_retired_holders_are_revoked` for the way out.
