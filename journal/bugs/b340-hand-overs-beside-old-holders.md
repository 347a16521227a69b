# B340 to B342: hand-overs of feeds beside version 0.4

**Found by** a tester of the fixes of B261 to B264, a model, on real processes. B340 and B341 came with those fixes.

The tests are in `feeds::outages::mixed`. The simulator runs no 0.4, so they hide call 100 from some servers, and strip their disks at the upgrade.

## B341: a confirmed post was lost (partly fixed)

**How it showed.** Four holders joined eight on 0.4. After two outages of most holders and eight admissions, a post's number was given again.

**Cause.** Newcomers on 0.4 vote, but did not count as having joined, so the keepers stayed the old eight.

**Fix.** They count. The same mistake was in the sample: a holder that waited for a hand-over still confirmed what acceptors on 0.4 had voted for without one. It now refuses.

**Cost.** A holder confirms nothing between a change of the holders and its catch-up. In a network with no feed, keepers on 0.4 lose their standing when they are upgraded. If they are half and are upgraded together, feeds wait for any dead keeper.

**What is left.** If most holders run 0.4, they confirm posts by themselves, and keepers that are away never learn of them. The returning keepers would have to hear half of every set of holders since their own, which brings back [B253](b253-growth-with-absentees.md).

**Tests.** `holders_that_join_on_0_4_become_keepers`, `a_holder_that_waits_for_a_hand_over_confirms_no_post`, and `known_bug_b341_…`.

## B340: a stale holder stalled posts (fixed)

**How it showed.** A holder was off under 0.4 while four of eight were replaced. Another died, and the absent one came back upgraded. It and two more never caught up.

**Cause.** It took its stale roster for the keepers. Peers that had answered as 0.4 were never asked again, so nothing outvoted it.

**Fix.** A holder that waits asks all others again every 10 s. The revoked among inherited keepers do not count once most admitted holders run 0.4 or name the admitted ones: those were already voting without them.

**Turned down.** Counting each answer of 0.4 against the stale keepers. Newcomers on 0.4 would then outvote the few who know that most keepers are missing, which is [B262](b262-upgraded-disks-outvoted.md).

**Cost.** Up to 48 calls every 10 s from a holder that waits.

**Tests.** `holders_that_were_away_while_0_4_replaced_half_do_not_wait_for_a_dead_one` and `a_holder_that_waits_asks_again_those_that_answered_as_0_4`.

## B342: holders that never ran stalled posts (partly fixed)

**How it showed.** Ten holders were admitted beside twelve under 0.4, and not started. After the upgrade two founders died, the ten started, and posts failed.

**Cause.** The inherited keepers included the ten, and their empty disks looked wiped.

**Fix.** A steward lists a server that it approves as silent until it has heard it, so its entry shows that it never ran. A holder that has caught up leaves such servers out of its inherited keepers.

**Turned down.** Leaving out all that are silent, or doing so from the stored roster before catching up. Either drops keepers that may have a post.

**What is left.** On 0.4 only `steward approve` lists a newcomer as silent, so holders that were added with `steward admit` still stall posts. If the upgraded holders never were a majority, as when half never ran, none catches up, and feeds still wait for the dead. An entry that every steward changed while its server was silent also looks as if that never ran.

**Tests.** `holders_that_never_ran_on_0_4_catch_up_although_two_founders_have_failed`, `holders_that_were_only_off_during_the_upgrade_stay_keepers`, and `known_bug_b342_…`.
