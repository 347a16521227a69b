# B83: three unaltered homes stored 1.5 times their shared pass's allowance

**Found by** the core tester, a model.

**How it showed.** Each home drew while another steward was down, and the pass was raised once. They stored 24 stripes on an allowance of 16.

**Cause.** Each steward counts only what it signed. After draws from A and B, and then B and C, neither A nor C knows the sum.

**Fix.** While a steward is missing, a client that is about to draw first has the stewards that lag sign throwaway tokens, until they have counted what other homes drew. So a majority always knows the sum, and no message changes. A pass with one home never needs it.

**Cost.** A steward that was levelled may have no room left to sign the first home's tokens, which then stand out. Homes that draw at the same time while a steward is down may get less than the allowance in all. With one of three stewards down, a second that lies about its count can use up the third's.

**Left over.** Altered clients are not bound by any of this.

**Test.** `absences::homes_that_each_draw_while_another_steward_is_down_share_one_allowance`.

## A steward that dies during the draw

With all stewards up nobody was levelled. If one then died, a steward that lagged completed the batch, and a later majority did not know of it, so a third home could draw it again.

The stewards that lag now sign last. If the others fail to make a majority, the laggards are levelled first. It costs a second home one more round trip for each batch.
`absences::homes_share_one_allowance_although_a_steward_dies_during_a_draw` shows it.

**Still open.** A levelled steward has no room left for the first home's tokens (`known_bug_b83_a_second_home_leaves_the_first_homes_tokens_room_to_be_signed`).
If the client is killed at that moment too, its next round completes the batch with no levelling. It cannot tell its own lost reply from another home's draw, and levelling on a guess burns a single home's allowance.

## Claims in place of throwaway tokens

[Claims](b242-restore-burns-a-raise.md) tell a steward the sum without taking its room to sign, and a batch's saved claim is right after a kill too. That fixes both cases above.
`absences::a_second_home_leaves_the_first_homes_tokens_room_to_be_signed` and `claims::homes_share_one_allowance_although_one_is_killed_as_a_steward_dies` show it.

**Left over.** A steward on 0.4 is still levelled with throwaway tokens, and both cases remain if it is the one that lags (`known_bug_b83_…` in `claims` and in `absences`).
