# B572 and B574 to B577: what an independent check of the stewards' table found

A model that had written none of it read the code and ran it on real processes. The model-checked rules held. All three faults were beside them.

## B575: one old list made the whole roster

0.5 let a new steward count as voting for what was in force until its list came, through an unsigned roster that the fingerprint covered. The rewrite replaced that with
"if a newcomer's list is missing, all the lists at hand are a majority", and deleted the test of the fingerprint with the mechanism.
But anyone can leave lists out of a file, and later amendments too. So in any network that had added or replaced a steward before 0.6, one steward's key, even one removed since,
could write a `network.toml` with the right fingerprint and only its own servers.

| Option | Finding |
|---|---|
| Always ask for a majority | A sole founder whose second steward has signed nothing would lose its roster in the upgrade |
| **The lists must be from a majority of the stewards before the change** | Keeps that case, and gives a thief no more than K45 does |

Test: `one_steward_makes_no_roster_by_leaving_out_a_newcomers_list`.

## B576: a pass lost its allowance in the upgrade

Under 0.5 a pass had the highest allowance that a majority granted. Each steward carried its own figure over as a vote, and unequal votes make no row.
On real processes, passes with 4, 2 and no MiB, and with 4, 3 and 2 MiB, drew under 0.5, and after the upgrade were told that they were stopped or not accepted.

A carried vote now comes down to the majority's figure. The first idea was to do that as soon as a majority had voted. With 8, 8 and 4 that would undo a raise if the second steward were upgraded last,
so it waits until every steward has been read. It applies to carried votes only, or one steward could lower every new pass.

Test: `a_pass_carries_over_although_its_stewards_granted_different_allowances`.

## B577: a change of stewards wiped the last copy of the grants

Two of three stewards were restored while the third was down, and added a fourth. The amendment named their empty table of grants. The third came back with its disk whole, took that table in place of its own,
and so every pass and stop was gone, with no message. The model has one restore, and a roster that servers hold.

| Option | Finding |
|---|---|
| Refuse a change until a restored steward has read the others | Blocks the replacement of lost stewards, which is when it is needed |
| Merge the former stewards' snapshot | Their keys may have been stolen since |
| **Turn the rows that were left out into that steward's votes** | Nothing is lost, and `steward status` asks the others to repeat them. It still takes people (B570) |

Test: `a_steward_keeps_the_grants_that_two_restored_ones_changed_the_stewards_without`.

## B572: a ledger that was cut short passed for whole

A broken last record was dropped in silence, though the file cannot tell a crash from the loss of any number of records. Refusing to start would make each such crash need a person.
So the steward logs it, and copies the others' slots as after a restore. The price is that it answers no draw until it has them, which with three stewards takes both others.
The doubt is saved by the same rewrite that removes the broken end, so a second crash cannot lose it. A cut exactly between two records still looks whole, like an older copy.

A node logs its 1st, 2nd, 4th, 8th and so on rival snapshot. A line for each new one would let a peer that holds two fill the log.

Tests: `stewards_whose_ledgers_were_cut_short_issue_only_what_is_left`, `a_stewards_damaged_files_are_named_and_fetched_again` and `rival_snapshots_are_logged_ever_more_rarely`.

## B574: a waiting vote was listed as if in force

`pass list` is how a steward hands its votes to the others, so the line must stay one that `pass accept --from` takes. A note on standard error now names the vote, and what is in force.

Test: `stewards_issue_raise_and_stop_and_what_a_retired_pass_stored_is_still_repaired`.
