# One crate for each role

**Problem.** `server` had 31,456 lines, and its modules imported each other in both directions. `Node` held parts of the roles, two through `OnceLock<Weak<…>>`.
An edit to a relay rebuilt the stewards and repair. `confine` needed only a timer from `net`, so an edit to placement rebuilt every document parser.

**Chosen.** `host` and `ring` left `net`. `server` became `node`, then `storage`, `feedstore`, `witness` and `steward`, which do not import each other, then `relay`, and 536 lines of `server` that put them together. The compiler now keeps the order.

## What one edit rebuilds

These count the crates of the program that depend on the edited one, and the lines in their `src`, by `cargo metadata`. They are dae9dd6d against 0e76efbf.
No times were taken, since the machine was busy. The compiler's incremental cache skips part of those lines, before and after.

| Edit in | Crates before | Lines | Crates after | Lines | Due to |
|---|--:|--:|--:|--:|---|
| Placement | 17 | 127,709 | 19 | 102,760 | `host` |
| Errands (`net`) | 17 | 127,709 | 18 | 99,956 | `host` 24,949 fewer, `ring` 2,804 |
| Timers (`host`) | 17 | 127,709 | 25 | 127,811 | |
| Throttle (`node`) | 4 | 47,019 | 10 | 47,101 | |
| Repair | 4 | 47,019 | 6 | 35,440 | the roles |
| Notices | 4 | 47,019 | 6 | 24,538 | the roles |
| A relay's hop | 4 | 47,019 | 5 | 22,278 | the roles |
| A steward's detector | 4 | 47,019 | 5 | 21,713 | the roles |

The parsers (`confine`, `pdf`, `document`, `article`, `inspect`) no longer follow `ring` or `net`. That gain is all `host`'s: `ring` lies below `net`, so it only gives placement a border.
The simulator's tests depend on every role, and are still rebuilt after any of these edits.

## Where the imports overruled the plan

- **`witness` is a crate.** The plan left it in `server`, but couriers call it.
- **The search for blocks is `storage::gathering`,** with the courier's cache and metrics, which the search calls. Repair needs it too.
- **Only the calls that cross roles moved down,** to `node::calls`. `relay` lies above `storage`, so the holder's calls stay with the holder.
- **`ring` also has `Roster` and receipts,** since the roster builds the ring and room uses a receipt's nonce. `CallError` is in `host`, because a report on safety holds one.
- **One `OnceLock<Weak<…>>` is left,** on the holder, for spare copies. Each really calls the other, inside one role. Notices are now loaded first, and handed to the courier and the relay.
- **`net` and `server` re-export what left them,** so no caller changed. Inside the roles, each `use` names the real crate.

An item became `pub` only where the compiler said that another crate needs it.

## The same behaviour

171 tests of couriers, holders, feeds, raids, passes and repair ran with `PACKET_TRACE`, at dae9dd6d and after both the split and the deletions below. Of their 240 runs, 239 had the same digest of packets.

- The other is seed 2 of `nine_publishes_give_nine_keys_at_whichever_step_a_steward_is_replaced`. It gives another digest in each run of the old code too. The cause is not known.
- `a_disk_that_is_lost_during_long_seals_costs_no_copy_at_the_key` fails with `NetworkFull` under `PACKET_TRACE`, in both versions. That setting changes the order of ready tasks. The old code passes without it, so the test depends on that order.

## Code for peers that still run 0.6

A running network of 0.6 now upgrades through 0.7, or all at once. 0.7 answers every call below.

| Deleted | What happens beside 0.6 now |
|---|---|
| `pin_disputed` | Where disks differ much, holders move blocks back and forth ([largest-tenth](largest-tenth.md)) |
| Reading a ledger by `AskSlots` | A steward cannot catch up from that one |
| Swapping lists in place of `AskBacking`, and its test (B2322) | A withdrawal counts that steward as unheard |
| Taking no answer to `AskWhole` as "whole" | A server with a gap does not count that peer |
| Taking no answer to `AskRepairMeans` as 0 | A guard goes by the holders that answer |

That column is by reading the code. No such mixed network was run.

| Kept | Why |
|---|---|
| `mint/old_stops.rs` | Ledgers on disk have these records, and 0.7 sends them in its pages |
| The `Option` in a page's `copied` | It is in the bytes that 0.7 reads |
| The ring with no bound | Blocks that 0.6 placed lie by it |
| The two lines of `steward status` about 0.6 | One tells an operator who skipped 0.7 what is wrong. Without the other, a running steward would show as down |
