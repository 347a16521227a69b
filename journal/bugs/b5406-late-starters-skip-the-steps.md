# B5406: servers that first ran long after their admission skipped the steps

**Found by** a model tester, on real processes. It is what was left of B2200.

**How it showed.** 48 servers were admitted by their cards while they were off. Started over six grace periods later, all joined a fleet of 12 at once, and six founders had every copy of 14 blocks of a stripe.

**Cause.** A silent newcomer became away, which freed its place in the step. One that returns from being away does not wait, since it may have last copies. The lists did not say whether it had ever run.

**Fix.** A newcomer that is off waits, however small the growth. A fourth tag says so, and stewards choose a step only among those that a majority do not so tag. Such a server replaces nobody, and is revoked after 30 days like any silent one.
A newcomer that joins and then stops still becomes away. So the places of servers that are away are now kept for them, but for the nine that may always join.

| Not built | Why |
|---|---|
| All who return wait | That could hide last copies after a long outage |
| Each steward goes by its own probes | While servers start, two stewards would choose differently, and either of a bare majority can let one in |
| Only keeping the places | The dead would take them all, and then the nine, again and again |

**Cost.** A list takes 12 more bytes for each such server, and 0.8 refuses one that names over about 6,000 of them. While more servers are away than count, a step has only nine.

**Left.** [B5510](b5510-returning-servers-skip-the-steps.md).

**Tests.** `repair::steps::b5406_…` (three).
