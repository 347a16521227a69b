# B347: a notice that was left with one operator was never copied

**Found by** the operators' tester, a model, on real processes.

**How it showed.** Of five holders, the two that were not one operator's were lost. Newcomers joined, and that operator retired. A closed feed was then gone, and took a post as entry 1. Posts with a stamp of an ended period went the same way.

**Cause.** A notice whose stamp cannot be checked takes the word of two operators. A catch-up dropped it, and still counted its holder as heard.

**Fix.** A catch-up that has dropped such a notice asks the other keepers. If it cannot do without the servers that offered it, it takes their word. If it can, the notice was never confirmed, or a second operator has it. That does not hold if the newcomers joined on 0.4: [B461](b461-notice-left-by-0-4.md).

**Turned down.** Counting those servers as unheard: all feeds would wait for a second operator that never comes.

**Cost.** An operator without whom there is no majority of the keepers can make up feeds with no pass. A catch-up may ask some servers up to twice more.

**Tests.** `a_notice_with_an_old_stamp_is_copied_from_the_only_operator_that_still_has_it` and `one_operator_cannot_slip_a_feed_into_a_catch_up_that_can_do_without_it`, in `feeds::outages::hand_overs`.
