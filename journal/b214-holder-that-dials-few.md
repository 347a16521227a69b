# B214: a holder that could dial only some peers kept the only copies

**Found by** the second history tester, a model. Two holders died, and the third could dial stewards and no holder. It was never dropped, and its blocks stayed at one copy.

**Cause.** Only a block's holders offer it. [B6](b06-receiver-that-cannot-pull.md)'s test let any steward or guard show that the line works. And an overdue block passed over just one silent candidate.

**Fix.** Two parts.

- Only holders count (`fitness.rs`). That none can be dialled may mean that all are down, so the holder waits until one calls it, and dials that one too. If that fails, it raises the alarm and leaves the roster until it can dial a holder.
- A holder that reaches some others stays. Once a block is overdue and nothing else helps, its offer goes past every silent candidate (`plan.rs`). The receiver then moves it to its rightful place.

**Cost.** In a partition or outage that the stewards leave alone for over 20 minutes, the holders that are left make more copies than before. The new offers go only to servers with room outside the reserve, and the surplus goes afterwards.

**Left.** In a large fleet, a holder that reaches a few percent of the others may stay on the roster and reach none of a block's 20 candidates.
`a_receiver_that_can_dial_only_stewards_holds_up_no_repair` now also passes because its receiver is dropped, so the queue's unit test alone covers B6's second part.

**Tests.** In `repair::failing`: `a_last_holder_that_can_dial_no_other_is_replaced`, `a_last_holder_that_can_dial_few_others_gives_its_blocks_to_those`, and `a_holder_does_not_blame_its_own_line_when_all_others_are_down`. A unit test in `plan.rs`.
