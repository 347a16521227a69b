# B175: a busy holder's last copy was taken for lost

**Found by** the load tester, a model, by reading. The simulator confirmed it: a block whose one holder said "busy" was decoded at the first such answer.

**Cause.** A copy that stays alone for a grace period must be shown, with a `Get`. Since B42's fix a loaded holder refuses those at once, and `rescue` took every failure for a lie.
So it added 16 reads to an overloaded fleet. With nine such columns it would also have called the stripe beyond repair, and stopped looking after its lost ones.

**Fix.** "Busy" is believed for 15 minutes from the first check, and never counts towards "beyond repair". After that the block is decoded, because a liar can say it for ever.

**Cost.** A liar can delay the decode of a block that has no copy by 17 minutes, in place of about 9 at the usual grace period. With that period, this leaves 8 of P4's 30.

**Test.** `repair::busy::a_last_copy_on_a_busy_holder_is_decoded_only_if_the_holder_stays_busy`, which fails without the fix. No test covers the nine columns.

**A wrong guess.** A decode that meets "busy" is dropped until the next check, so I expected it to starve. With every holder's line kept full, the column was back in 54 s, before the fix too.
`a_lost_column_is_decoded_from_holders_that_are_mostly_busy` keeps that so.
