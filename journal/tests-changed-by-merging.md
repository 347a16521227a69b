# Tests that changed with the move to state that merges

The rule is that a redesign keeps a fault test's faults and its demand, and that someone else checks the rewritten test. These are the authors' lists, and then the checkers' verdicts. All are models.
Nobody has checked the changes to the scenarios, or those to `passes/absences.rs` and the tests of views.

## Feeds

### Demand changed by the redesign (same faults)
- outages.rs, outages/random.rs: every test that demanded "Busy" or "Refused" from holders that lack a post now lets them take a post, brings the others back, and demands that all holders show both and the next post names both (`Watched::assert_kept`). Merged into loops: the two `former_holders`, the three `newcomers_do_not_stand_in`, and `no_post_is_confirmed_that_the_silent_holders…` into `holders_that_come_back_together…`.
- B346 (+ `only_one_of_two_halves`, `one_keeper_that_knows_of_later_ones`): `two_groups_that_take_over…`. B252, B265, B348, B82: same faults, ordinary tests. B348 also demands that retiring ends once three have room.
- B210: `a_quorum_of_seats_that_has_missed_a_post…`; the cut drops only spreading, not all packets. B341, B342, B461: from version 1 records on disk (outages/upgrades.rs). B266: no old disk is needed, since an empty one is the same.
- B250: demands that feeds go on although the stewards restart after each farewell. It no longer demands that the retired are revoked (that is still not so).
- K50 (limits.rs): demands 20 feeds for the next pass, as before, but room is rationed and not given back. The flood now opens and then closes without a pass.
- K49 (end_to_end/keeping.rs): demands a refusal, not a kept follow.
- closing.rs `a_thief_cannot_close_a_feed_again…`: LOOSENED. Seats still refuse the rival. Through a lying holder it now gets in and all entries are disowned (before: no effect). `…flood_of_closings…`: demands that no laxer one is pushed; those that the strictest includes are now answered Agreed.
- holders.rs rival closings of 0.3: LOOSENED. The strictest counts; the jury picked the majority's. Old pledges never close (before: they did if nothing was posted since). Wiped holders are busy for a minute, with 3 wiped (before: for good, with 4; four now suffice to compare, which B252's test covers). The stranded closing lost its last step, which checked that no pledge was left.
- repeats.rs `a_notice_that_was_never_confirmed…`: it now comes back as a marked fork (before: stayed hidden), and its repeat must move it.
- `one_operator_cannot_slip_a_feed…`: LOOSENED to a bound (the price of B461).
- posting.rs `a_notice_needs_a_pass…`: no claim is needed, so that step became "must name the head". `a_full_board…`: claims take no room, so only closings fill it.
- crowd.rs `after_a_start…`, following.rs `a_newcomer_reads_one_page…`: wait for the page, not for a first title, since headlines come first. Same time limits.
- format tests: closing ranks and `contradicts` became tests of `includes` and `heads`. A notice under 300 bytes became pinned sizes (392, 633). The old vectors moved unchanged to feed-vectors-1.txt, and must open.

### Deleted
- Only for 0.4 peers: outages/{mixed,old_version}.rs (but B341, B342), B460, `a_network_that_has_not_switched_over_says_so`.
- Of keepers' and promises' internals, with no post at stake: `a_keeper_that_has_answered_and_stopped…`, `only_most_of_over_48_keepers…`, `newcomers_do_not_outvote…during_an_upgrade`, `half_of_the_holders_are_upgraded_together…`, `a_wiped_holder_that_has_copied…`, `newcomers_that_are_switched_on_late…` (= B342's), `a_notice_with_an_old_stamp…` (= B461's), `feeds_go_on_once_the_retired_holders_are_revoked` (= B265's), `deputies_cannot_overrule_a_promise…`, `a_follower_that_hears_both_closings_of_0_3…` (in the rival closings test), board's unit test of promises, and the ignored timing of checklists.
- K51 (hiding.rs): demands a warning while five couriers lie, and the entry once only four do. Before, it demanded the entry despite five.

## Repair

Deleted
- repair/plan.rs `a_server_on_version_0_4_neither_gets_...`; repair/rogues `a_block_that_a_receiver_fetches_and_never_keeps_is_not_sent_for_ever`: both model 0.4 peers. (budget:: asserts that refused blocks are not sent for ever.)
- repair/remains `unfinished_uploads_give_their_room_back_after_a_restart`, `they_stay_unsaved_while_every_holder_restarts_in_turn`: they demand `mark_again`, which C3 forbids. WEAKER (R17, K36). Replaced by `they_get_three_copies_after_a_restart_and_nobody_is_charged`.
- repair/retiring `known_bug_k30_...` (expected failure with no client): replaced by `a_disk_that_is_lost_during_long_seals_costs_no_copy_at_the_key`, a real publish.
Loosened, as the design orders
- privacy/passes `no_way_of_writing_works_without_a_pass[_or_a_charge]`: Way::Repair may write 4.5 x what is charged. Publish, Put, WriteBack and Seal still demand 0; for the last two the rogue's repair_rate is 1 byte/s, so that repair does not copy the stripe first.
- repair/rogues `a_server_with_the_pass_cannot_fill_the_repair_reserve` -> `..._is_charged_for_at_most_half_of_the_repair_reserve`: was "40 slots free on each holder", now "no operator is charged for more than the open room + 20". Same faults; the heal after a loss is unchanged.
Same faults, the demand turned from "keeps it" to "hands it over, three copies"
- repair/one_operator `it_is_repaired_once_two_other_operators_..._and_not_before` -> `it_is_repaired_whether_or_not_...` (also 30 operators); `known_bug_b365_so_does_an_old_one` -> `so_does_an_old_one`.
- repair/retiring `the_last_copies_of_a_damaged_stripe_are_handed_over`; `unfinished_uploads_do_not_hold_up_a_retirement` (store empty after any restart); `a_holder_stops_sending_the_remains_...` (last line: each block that it had has 3 copies, not "it has as many", since a surplus copy may now go).
- repair/upgrade `a_guard_hands_over_blocks_whose_stripes_nobody_knows`, `a_guards_remains_are_handed_over_although_one_holder_is_full`, `a_retiring_guard_is_done_only_once_a_slow_drain_...` (metric `repair_stranded_blocks` is gone).
Another way to keep a block from being taken, since unknown stripes now are
- repair/retiring `remains_that_have_gone_from_the_disk_excuse_no_saved_block` (others read-only; the restart case is gone with the count of permanent remains); repair/upgrade `a_guard_does_not_erase_a_block_that_it_failed_to_read` (holders read-only at first), `a_guard_keeps_a_block_whose_holder_is_silent_and_holds_up_no_repair` (the silent server is the block's holder; stewards down).
Stricter or mechanical
- repair/remains `half_of_the_operators_cannot_...` -> `all_other_operators_cannot_...`. courier/fleet.rs passes `Holdings` on (it relied on the fallback for 0.4). repair/late_losses `Cached` has `read_device`.
Warning: courier/reads `ten_times_the_readers_...` depends on the random stream. With one draw fewer at a holder's start it gave 9 and 40 calls (limit 2x). Unchanged, and it passes, but it shows a spurious rebuild on some seeds.

## Stewards

### Deleted: they are about talking to 0.3 to 0.5
- sim `switch_over.rs` (all, with B105), `last_visit::known_bug_b69`, `front_page::{known_bug_b244, a_proposal_becomes_a_vote_if_the_present_page_can_spare_it}`, `revocations::a_proposal_becomes_a_revocation_when_a_steward_returns_that_cannot_read_it`,
  `stops::known_bug_b219_*_by_its_list_from_version_0_4`, steward/switch.rs's unit test, net `known_bug_b37_*` (two; they had 0.4's stewards vote. Their sim twins pass: `one_of_a_bare_majority_cannot_end_its_front_page`, `it_takes_every_one_of_a_bare_majority...`), one `is_switched_over` assertion each in `stewards::model` and `stored::kept_stories`.

### Deleted: the mechanism is gone
- net: `the_fingerprint_shows_a_forged_inherited_roster`, `a_file_that_is_given_out_while_a_new_steward_is_awaited...`, `a_change_of_stewards_that_would_switch_the_network_back...`, `one_revocation_neither_revives_a_silent_server...` (a vote is no entry of a list now), `a_server_changes_in_place_on_a_bare_majority` (sim: `a_copy_at_the_old_address...`), `an_operator_stays_in_one_house` (sim: three tests in revocations.rs).
- `stops::a_steward_cannot_make_up_anothers_stop`: the model's `Lie` step forges another's vote and certificates.

### Moved to crates/roster, same faults and demand
- net `tests/succession.rs`, `altered_and_replayed_updates_are_refused`, `a_reader_follows_a_steward_that_went_on...`. B131 and B218 are unit tests of `legacy.rs`, since only old lists can cause them.

### Rewritten
- **Loosened:** `stewards::model`: after a restore of *every* running steward at once, people repeat the orders that still waited (servers no longer hold votes). Tightened: the excuse for "unseen" decisions (B37) is gone.
- **Loosened:** `front_page::a_proposal_counts_although_no_other_steward_takes_it_over` (now `votes_add_up_although...`): the third steward must return, since a snapshot takes a majority that runs.
- `decisions::removing_a_steward_undoes_nothing...`: the change now succeeds with two stewards down, and must undo nothing. `succession::a_change_that_would_drop_a_server_is_refused` and `revocations::a_change_of_stewards_does_not_carry_out...`: with two stewards the change succeeds and the server stays.
- B323: with a returning 0.6 steward in place of one on 0.4. B219: `what_a_majority_had_granted_or_stopped_carries_over`, where the steward is lost after the upgrade (one that is lost before takes its vote along).
- `revocations::a_stewards_waiting_vote_and_a_copied_one...`: Bo's rival admission is now refused, where it was accepted and had no effect.
- `withdrawals::correct` also leaves the request with the server, as `server apply` does. Addresses that must not answer are `NOWHERE`, not port 9 (the simulator ignores ports, and a move now completes once the new address answers).
- `passes::stewards`: a candidate accepts no pass before it is a steward; `two_new_stewards_*` raise at the first new steward once it is one. `a_key_that_a_steward_shows_to_one_reporter...`: the private table is refused as forged, and the rest is as it was. `start_with_random_keys` puts the keys in as carried rows.
- `a_steward_with_an_old_or_empty_disk...` rolls back or empties the whole folder. Tests that read a steward's list now read its votes or table. `a_new_steward_seconds_what_was_decided_before_it_came` takes the two decisions in either order.
- e2e `passes::stewards_issue_raise_and_stop...`: the third steward now gets the passes by itself, so the test demands that, where it demanded that `status` fail with "lacks 3". The refused raise is of a pass that nobody has.

## Allowance

### Loosened
- seats `tokens_stay_spent_when_those_who_went_{in_waves,one_by_one}_return_as_their_witnesses_go` -> `tokens_count_as_spent_once_their_witnesses_rejoin_...`. Same faults. While all 7 who know are dead, a token pays again: the first design's stated weakening, and the price of K44. One token asserts that limit; the other 15 (before: 1) must be Spent on all 12 after the return.
- slots `a_home_that_is_lost_with_one_signature_...` -> `..._with_one_vote_...`. Signatures now follow a majority's votes, so a home lost after that loses its slot (which the design allows).
- absences `tokens_stand_out_as_soon_as_the_steward_..._is_back` -> `..._as_soon_as_other_reporters_show_the_signature_...`, and `a_publish_that_has_begun_to_pay_waits_...` (the steward restarts ten minutes earlier). Tokens now stand out when the roster ends the steward's absence, which is when other reporters begin to show its signature.

### Rewritten, same demand
- seats `a_group_that_loses_all_who_signed_at_once_stops_until_they_return`: same faults; Spent is now demanded where NotReady was.
- seats `a_witness_signs_nothing_..._or_before_the_switch_over`: the switch-over half is gone.
- claims.rs -> slots.rs. `read_no_claims` (0.4 stewards) -> `broken_draw`, which cuts at the votes or at the signatures; two tests now run both cuts. B321's test also ages the ledger.
- thieves `draw_for` wins slots, and still sends each steward other tokens (12 and 13 stored, as before). `many_homes_...` no longer allows standing out.
- restores `one_stewards_false_count_...` asks by the path for tokens of 0.5, the only one that still has a count.
- stewards `tokens_stand_out_until_...` and `tokens_that_stand_out_are_spent_last_...`: couriers refuse draws for one steward, since a steward without the grant now signs a won slot.
- stewards `nine_publishes_...`: couriers hold errands 2 s longer before the change. Its own precondition (some errand met the change) failed when the change moved the random stream; all keys were given.
- circuits `errands_of_a_reporter`: "no pick via a courier on the client's paths" is checked when each errand arrives. It was checked against the paths of 5 s after the publish, and failed once the timing moved.

### Deleted with their mechanism
- Stewards on 0.4: `homes_share_one_allowance_whichever_stewards_run_version_0_4`, both `known_bug_b83_*`, `known_bug_b270_*`, the `are_old` case of `two_new_stewards_issue_...`.
- Views: `a_first_draw_..._asks_for_the_views_that_it_missed`.
- Hand-over: `a_large_fleet_spreads_its_handovers_...` (ignored; replaced by the unit test `spread::circles::tests::a_start_among_3000_...`); unit tests of histories (2) and of paging in witness/.

### Still known bugs: the journal says why (allowance-slots.md)
`known_bug_b39_stewards_that_are_all_restored_at_once_...`, `known_bug_b65_...` (its backup is an empty file).

### Browser
- `tokens_that_stand_out_are_spent_only_after_a_question`: on a network of its own, the third steward cannot write its ledger, in place of not having accepted the pass. Its demands are unchanged.

## Scenarios

- Deleted `scenarios::known_bug_b451_…` and `known_bug_b452_…`. Each pinned one seed of 0.5 and expected it to fail. Any change of the protocol gives a seed another course, so B451's already passed with no fix. The bugs stay open (README rows now have †); the seeds are in their journal entries.
- `Fault::Rollback` now also rolls back `notices` and `spent` (stricter).
- scripts/upgrade.py: rewritten. Gone: reads, fast starts and guard changes in a mixed fleet (0.6 does not talk to 0.5). New: 80% full, pauses, folders, kept stories, closings, stops, front page, no block moved.
- **Loosened:** S2 in the scenarios is judged within each run of a steward (council.rs `wake_stewards`). Seeds 2000005301 and 2000005331 at c906606b: a steward killed under a second after a decision restarted with the roster before it, then caught up. roster.md's S2 row now says so. S3 still demands that it ends with every decision.
- A change of stewards that is refused with `WouldDecide` is no failure; in return no change may bring a row into force (stricter).
- upgrade.py "no block moved": was a count of repairs, now every copy's server before and after. The count is limited only in the changelog's order.

## Client

Deleted, since they only had 0.3's couriers or a network that has not switched over:
- sim `transfer::slow_lanes::a_network_that_may_have_couriers_of_0_3_is_sent_no_parcels`
- sim `room::a_file_that_cannot_fit_is_refused_before_the_switch_over_too`
- sim `switch_over::a_pass_with_no_limit_publishes_through_couriers_of_version_0_3`

Rewritten:
- sim `transfer::publish::a_resumed_publish_skips_what_is_staged_and_its_record_tells_nothing`. It demanded that a salt be kept after a sent byte had changed, which lets a courier test guesses at that byte (journal/b502). It now demands a refusal with nothing stored there, and reuse (2-3 stores, was 3-4) when an unsent byte changes. The torn record stays.
- `keys::known_bug_b433_…` is now `a_key_that_is_quoted_with_a_name_is_whole`, with more cases.
- e2e `resume::known_bug_b387_…` is now sdk `source::ticket::a_folder_keeps_its_ticket_…`, and e2e `paying::a_folder_that_takes_its_own_key_…`.
- sdk `a_publish_that_0_4_began_from_a_card_keeps_its_ticket` moved to ticket.rs, and covers 0.5 too.
- e2e `resume::a_killed_publish_keeps_the_stacks_that_it_had_stored`: only the size of a note changed.
- `amounts::written_amounts_read_back_exactly` reads with the settings' parser, since the command line now refuses 4 TiB/s.

Also deleted: e2e `passes::known_bug_k17_…`, which ran a 0.3 reporter against this version.

## The page

| Test | Change | Reason |
|---|---|---|
| article `styles_shift_no_figure`, and the CSS rows of `lists_formulas_and_styles_keep_their_meaning` | Deleted | They tested the imitation of CSS. The browser case `figures_read_as_their_styles_set_them` measures the real layout. **Weaker:** hidden text has no notice in its place, only the caption |
| The same test's MathML rows | Expect MathML's own elements; `mroot` is now shown, and `mfenced` gets the notice | The browser sets formulas |
| article `nothing_small_makes_a_browser_lay_out_something_huge` | **Loosened:** 1,001 cells above 1,000 empty rows are no longer refused; 1,001 rows of `colspan=1000` are | B432. `wide_rows_above_long_tables_are_laid_out` shows the old input in both browsers |
| article `only_text_and_plain_elements_are_left`, `the_title_comes_first`, `text_runs_as…`, `a_tall_cell…`, `a_heading_in_a_figure…` | Real element names and string attributes; the `<p hidden>` row is gone; a link inside MathML drops the formula | Styles select by name |
| `known_bug_b432_…`, `known_bug_b375_…` | Ordinary tests. pdf/tests/pages.rs is now pages/main.rs | Fixed |
| browser `a_hostile_article_runs_nothing_and_calls_nobody` | 8 more samples, a linked sheet, a third document. **Loosened:** `class`, `id`, `style` and `title` may be on elements, and `a` without `href` and an author's class names may exist | B507. The demand, that the listener hears nothing, stands |
| browser `what_a_pdfs_picture_lacks…` | A field's value is also on the sheet, so a search finds it twice | B506 |
| browser `lines_and_lists…`, and selectors in articles.py | `mfenced` for `mroot`; `[shelf=…]` for classes, `body` for `main` | As above |
| confine `a_confined_process_opens_nothing…` | Four kinds of `mmap` for one `try_reserve` | B513, stricter |
| browser suites in paying.py and stories.py | Split, one case to a desk | Time; no case changed |

## Check of the client and the page

Tightened: article `nothing_small_…` (grids are bounded again, at 4 million places), `a_heading_in_a_figure…` (`del`, `s`), `what_is_hidden_until_found_is_shown` (a deleted row), the hostile sample (`shelf=control`), sdk `a_publish_that_0_4_or_0_5_began…` (spells the old ticket out), keys `remnants` (3 more).

## Check of feeds and repair

Restored: B210's cut of all packets (no post may be confirmed); the stranded closing's last post; the faults of `a_keeper_that_has_answered_and_stopped`, `only_most_of_over_48_keepers`, `a_wiped_holder_that_has_copied` and `deputies_cannot_overrule`, with the demand "nothing confirmed is lost"; "40 free slots" of the reserve (FAILS: `known_bug_b551`).
Faults kept, demand changed as the design orders: the other outages.rs and random.rs tests (less 0.4 peers), B252, B265, B266, B341, B342, B346, B348, B461, B82, K50, repeats.rs, posting.rs, crowd.rs, following.rs; repair's one_operator, retiring, upgrade, remains `all_other_operators`, privacy/passes.
Weaker, and left so, since the design rules the old demand out: a thief's rival closing disowns all; rival closings and pledges of 0.3 to 0.5; wiped holders say "unknown" after a minute (3 wiped, not 4); one operator's feeds are bounded, not refused; a restart makes unfinished uploads permanent (K36); B250's revocation; K30 (the signers' wait is no longer the fault, a disk lost during the seals is).
Deleted, rightly: tests of 0.4 peers and of promises. `a_notice_with_an_old_stamp` holds only for version 1 now. Not compared: the format tests, K49, and the bodies of outages/mixed.rs (names only).

## Check of the stewards and the allowance

- `stops::grant_after_an_upgrade` (helper): also takes "no grant", and reads the grant before the restore as well as after it. Stricter; nothing loosened or deleted.
- Restored the demand of the deleted `the_fingerprint_shows_a_forged_inherited_roster`, as `legacy::tests::one_steward_makes_no_roster_by_leaving_out_a_newcomers_list`.
- Weaker, and left so, since they follow from the design: `the_absent_return_as_the_witnesses_go`, the home that is lost with one vote, the front page's third steward, the repeated orders in `stewards::model`, and the steward that is lost before the upgrade (B573).
