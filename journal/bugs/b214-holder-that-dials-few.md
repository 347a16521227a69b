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

## Large fleets

**How it showed.** Among 60 holders, one that could dial seven stayed on the roster, and a block of which it had the last copy was still short after 30 minutes.

**Cause.** One dial that worked, of nine, was taken to show that the line works.

**Fix.** With over 20 holders, a holder whose first dial fails tries 32 and must reach a third. If it does not, and cannot dial a holder that has just called it either, it leaves the roster, and its blocks are copied or decoded by others. It returns once it reaches half.
The caller keeps those that are left in a large outage from blaming themselves.

**Cost.** Up to 32 dials in place of 8, in the minutes when the first one fails.

**Tests.** In `repair::failing`: `a_last_holder_that_can_dial_few_of_a_large_fleet_is_replaced`, which failed before, and `the_holders_that_are_left_of_a_large_fleet_do_not_blame_their_lines`.

## Holders that reach over a third

**How it showed.** Such a holder stays on the roster, and misses all 20 candidates of about one block in 3,000. If it had that block's last copy, nobody else knew of the gap.

**Fix** (`repair/jobs/stranded.rs`). Once the block is overdue, the holder tells one that it can reach (call 103, `Stranded`). That one asks the candidates itself.
If the caller has the only copy, and none that should have one is silent there too, it sends the usual `Rebuild`. So a partition or an outage causes no decode, and the taker may run 0.4.

**Turned down.** Leaving the roster over one such block, which would move all of the holder's data.

**Cost.** One new call, at each survey of such a block, and 16 reads to decode it. The helper must be upgraded.

**Test.** `repair::failing::a_last_holder_that_can_dial_half_and_none_of_a_blocks_candidates_gets_help`, which was the expected failure.
