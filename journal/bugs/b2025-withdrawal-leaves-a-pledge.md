# B2025: a withdrawal left a pledge while the third steward was lost

**Found by** a model tester of the fixes, on real processes.

**How it showed.** C was lost. B pledged itself, A withdrew and the newcomer left. A and B decided nothing more.

**Cause.** B signed a second after its own pledge, on A's backing alone. C might then have added the second signature, so B had to wait for C.

**Fix.** A steward signs only once a majority are pledged in its round. A pledge that has lost its majority lapses if the votes show that no majority was pledged. It goes by the votes and not by memory, so that a restored steward can tell. A pledge made on top of an earlier one is marked, since it may hide a signature.

**Cost.** One more exchange before a signature. A second withdrawal, from a change that was backed again before the first pledge had lapsed, still waited for the third steward, until the fix for [B2321](b2321-lone-pledge-stays.md).

**Tests.** `handovers::two_go_on_after_one_of_them_withdraws_…`; `a_lone_pledge_is_released_…` and `withdrawals_let_no_two_changes_win_and_block_none` in the roster.
With the further exchange only 14 of the rivals' 300 runs settled amid the disorder, where that test demands 30. Its runs are now up to twice as long.

**The checker's rule of one chain** was planted by wiping every steward. It now has a case in which a change wins unseen, and the planted bug is a running steward that drops its pledge.
