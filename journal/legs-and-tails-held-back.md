# Hold back the first legs and tails

**Decision.** Circuits that are cut at the middle were built and wired in on every lane, as commit `85382854`. That commit is in the history, and its changes are not in the tree: seven tests fail with it,
one of them about privacy, and the slowest 1% in raids wait 0.98 s where they waited 0.68. `git cherry-pick 85382854` brings it back, with `journal/legs-and-tails.md`, which has the design, its numbers and what failed.
Until then B111 and B516 stay open.

## The code
| Where | What |
|---|---|
| crates/circuit | `Leg` (client), `Anchor` (middle), `Tip` (courier). Time is a `Duration` that is passed in. Only onion.rs uses aws-lc or rustls. Never built for wasm. tests.rs runs the three in memory in 0.2 s |
| server/src/relay | hop.rs is now only the guard. junction.rs gives an `Anchor` its links, clock and grant. Tails whose client has left give way first (`Grant::give_way`) |
| client/src/carrier | circuit.rs (a leg, its pipes, when to order), pulse.rs (silence), legs.rs (shared by steady and key legs), couriers.rs (which courier), fast/feed_legs.rs. The carrier's API is unchanged; one handle is one tail |

## What works
- The game (`privacy::tails`), first / last: reader 0.497 / 0.478, fast start 0.523 / 0.439, planted 0.996 / 0.965. **With 3 tails on a link, first is 0.550.** These are from before the last few fixes; the quick versions pass on the final code.
- Twins agree. End-to-end: 181 passed, none failed (before the last rebase and one fix in pulse.rs). Idle reader: 113.0 KB/s against 111.6 (12 servers, 400 clients, one run).

## What fails
Simulator: the whole suite on the final code, over f5b54d07, has 6 failures (0a, 0b, 1 to 4). It was then rebased on 98dd553d with no conflict and not run again.
0a. `feeds::hiding::a_reader_is_told_while_all_five_couriers_hide…`: no warning in 2,400 s. **Take this early too (K51).** Not diagnosed; short tails now go round their own leg's list, not the six paths' first couriers, which the test or the warning may assume.
0b. `feeds::starved::so_does_it_beside_a_followed_feeds`: a megabyte took over a minute. Not diagnosed.
1. `privacy::own_guard::a_guard_that_stalls_and_polls…` (`is_hidden`, line 286). **Not diagnosed, and it is a privacy test: take it first.** It passed on earlier states of it. My guess: a tail ends between the seal and its answer, so the key comes over 1 s after the release.
2. `transfer::publish::a_stocked_desk…`: 4 of 12 runs are prompt, 6 needed. Cold is about 7.0 s against a limit of 7.0, and 4 runs take 4.6 s, probably a handover in mid-upload.
3. `interruptions::a_distrusted_circuit…`: pocket 12.6 s against 12. `timing::shunned_for` is 12.25 s there.
4. `fast_start::granting::fast_starts_cost_a_full_network…`: 64 readers against 65. Not diagnosed.
5. Unit: `lane::a_month_on_pocket_fits_13_gb`, 0.01% over. Making `DownHeader::number` a u16 should do; then update protocol.md's two tables and scripts/history/judge_guards.py.
6. Marginal, failed once on an earlier state: `passes::circuits::a_publish_goes_on_during_a_draw…` (16.1 s against 16), `passes::paying::setbacks::tokens_that_a_cancelled_publish_spent…`, `passes::stewards::nine_publishes…`.
7. **Mark missed: waits in raids.** `raid_wait --first 100 --seeds 8`: p99 0.98 s against 0.68, p50 0.38 against 0.27. Its readers are under a minute old, when both legs have short tails. Try in order:
   slots of half a tick (`Shape::slot`; 0.84 on other seeds, and `Lane::middle_rate` now books them); trace a small fetch that starts at a handover (`Load::hand_over`, `Pipe::flows_at`); a shorter first phase for the long leg.

Not run: slow and ignored tests (the game on pocket and desk among them), raids on real processes, the 80 ms `raid_wait` (0.5 gives 0.75 / 1.67), 2,000 clients, scripts/observer, the history checker, ruff and mypy, other crates' unit tests.
Docs still to mend: performance.md, the README's costs, feeds.md's "five couriers".

## Still leaks, or weaker
- B111 stays open for followers: checklists go on first tails (the broadcast ends that). A standby begins off the beat, so a change of guard shows (`Resume` ends that).
- A load over about 90 KB on `reader` can no longer go up whole if depots keep no parcels; it fails as busy (no test).
- A guard that ends legs can show short tails to 36 couriers, not 6. A reporter's first two minutes meet 3 couriers, not 2.
- A tail ends even if the next courier is full or frozen, so the leg changes or loses a beat. The journal says how a middle may safely lengthen it.

## Next, side by side (A first lands that commit; B and C start from it at once)
**A. Land it, then ranges from two couriers** (carrier/dispatch, transfer, errand.rs, courier/read.rs). Fix 0a to 7. Then `Errand::Span`, asked of both key tails. With tails of 4 s a slow holder wastes reads (`Load::has_time_for_read`); a `Span` that a later tail resumes at the same courier would end that. Zones go in `paths::paths` and `paths::couriers`.

**B. Any middle and courier, then lockstep** (relay, crates/circuit, carrier/paths.rs, legs.rs, fast/feed_paths.rs).
- Let `Relay::onward` and `accept_relay` skip `may_relay` for visit lanes. Feed tails share `Lane::Reader` with steady ones, so give them, and the low tier's key tails, a lane of their own first.
- Draw a visit's middle and couriers from whole houses. `Legs` needs a source of paths as a parameter. Put both key legs on one middle.
- A cold dial must fit the lead: about 0.6 s is left of 1 s. A late tail begins off the beat, and a quiet link's batches score 0.55, so keep links warm (the study's mesh) and rerun the game with `servers` raised. See `UNUSED_AFTER` and `Admission::relay_link`. Then the Bayesian game.
- Lockstep: `Anchor::poll_slot` already times every upward cell, so add a release tick to the up header; make `send_down` tick strictly; move `Stalled` into the header. `Resume`: `leg_ended` drops `LegEnd`; keep it 4 s with its unacknowledged cells. Fourth hop: one more layer in `Leg`, and a `Hop` that opens it.

**C. The timetable and the broadcast** (net/fast_start.rs, carrier/fast/{mod,record}.rs, relay/{fast_link,spare}.rs; then feeds and roster_feed.rs).
- Timetable: a step is a new tier, so today a new link, whose first tails wait 0.7 to 2.7 s. Build the next tier's legs before the step, on 32 s marks. `Tier::beat` still has room for handshakes that now travel in cells; trim it for the 275 MB. `Tier::feed_life` is now one constant.
- From launch, a megabyte should take about 0.8 s (link and leg) + 1.7 s (beat and lead) + 2 s, by calculation. Do not shorten `BEAT`: 2 s is the least within twice the study's table.
- The broadcast deletes checklists; then turn `known_bug_b111…` into a passing test and drop its row. Make visits the default only after B's first step.

## Tests that it changes

Nobody but their author has checked these.
Loosened, because a first tail waits for a beat, or a long one must be earned:
- fast_start::waits::a_megabyte…: a frozen guard gets 2 s more. a_fetch_that_began_on_the_steady_lane…: 4 s -> 6 s from launch.
- feeds::visits::a_new_home_has_ten_feeds…: stories 12 s -> 15 s (titles unchanged).
- transfer::slow_lanes::a_load_goes_up_whole…: 160 s -> 200 s (measured 163).
- capped_holders `readers`: the precondition "all have two circuits at this instant" is now "each has two within 10 s". This hides real churn on nearly full, tiny couriers.
- interruptions::a_distrusted_circuit_that_cannot_be_replaced…: dropped "the couriers are the same afterwards" (tails rotate).
- feeds::starved::news_a_check…: a tail may stop taking errands 0.5 s before `retire_at`.
- feeds::twins: sanity count of circuits seen by the guard is 5, not seconds/3 (tails are hidden from it).
- privacy::cells: a cell altered between middle and courier no longer ends the circuit (it is noise); only legs' closes are counted.
- carrier::a_courier_that_ignores_drains… (was a_middle_…): circuits at most 56, not 54.
Same fault and demand, new mechanism:
- guard_changes::a_guard_with_one_path…, known_bug_k15, privacy::paths::any_four_of_six_*: kill middles, not couriers (a leg outlives its courier; new test a_sound_guard_is_kept_when_five_of_its_paths_lose_their_couriers). privacy::paths `steer` counts middles, not paths.
- fast_start::path_order: compares middles, after 7 to 8 s. granting::a_rush…: visitors start 6.5 s apart. old_relays.rs is now no_relays.rs.
- transfer::rig::lasting_courier, two_liars::a_read_reaches…: wait for the state that they need. one_circuit::a_lone_courier…: its middle is also cut from other couriers.
- feeds::posting::a_step_reaches_the_acceptors_once…: counts calls, not packets that start with one. feeds::lone_courier: the pace clue is 4 s.
- privacy::starts::the_circuits_of_a_start…: rewritten for short and long tails. carrier::a_retired_circuit…: now a_tail_that_ends…, an absolute 2 s; its older-hop half is gone.
- fuzz `cells`: notes and fragments, not the window; fixed memory 1 -> 4 KiB.
Deleted: privacy::starts::a_first_circuit_that_nothing_can_replace… (no tail overstays), timetable's as_many_circuits_run…, two rows of timing's test (a stripe fits a long circuit; build time).
