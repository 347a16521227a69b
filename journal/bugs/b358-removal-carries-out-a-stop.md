# B358: removing a steward gives effect to one steward's stop (open)

**Found by** the seventh operators' tester, a model. One of three stopped a pass, another was removed, and the pass drew nothing.

**Cause.** Two stewards must both sign, and the check before a change of stewards looks only at the roster. The stop is not final, so the pass draws again once there is a third steward ([B245](b245-lone-stop-through-two.md)).

**Not tried,** for lack of time. A stop cannot be taken back, so refusing the change would let one stop block every removal.

**Test.** `passes::stops::known_bug_b358_…`.
