# B461: a notice that 0.4 left with one operator is not copied after the upgrade (open)

**Found by** a tester of feeds, a model, on real processes. The fix of [B347](b347-notice-left-with-one-operator.md) left it.

**How it showed.** On 0.4, two of five holders were lost, and the other three were one operator's. Five newcomers joined. All were upgraded, and that operator retired. A closed feed was then gone, and took a post as entry 1. It survived if the upgrade came before the newcomers.

**Cause.** Newcomers on 0.4 drop a notice whose stamp cannot be checked and that only one operator offers. After the upgrade they count as whole keepers, so `takes_unseconded` finds that it can do without that operator.

**Why it is open.** The disks look the same as when one operator has made a feed up. Taking its word in the first catch-up after 0.4 would copy the notice, but would let any operator add feeds with no pass then. That was not tried.

**Way round.** After losing holders, upgrade before admitting new ones.

**Test.** `feeds::outages::hand_overs::known_bug_b461_…`. The simulator runs no 0.4, so the test builds the disks that 0.4 would leave.
