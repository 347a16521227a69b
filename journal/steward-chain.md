# Changing the stewards

In 0.2 the stewards were fixed in `network.toml`. With three, two lost keys ended the network, and a steward who moved had to be
edited into every server's file. Three problems had to be solved: how a change is signed, how rival changes are kept apart, and how
the roster survives the change. The options below were weighed on paper; only the chosen ones were built.

## Rival changes

| Option | Splits? | Can it block for ever? |
|---|---|---|
| A majority's signatures, and a steward may sign again | Yes: one steward who changes their mind is in both majorities | No |
| A majority's signatures, and each steward signs once | No | Yes: one key is lost and the other two sign different changes |
| Lowest hash wins a tie | For a time, and a stolen former majority can undo a change | No |
| **Paxos rounds, carried in the signed lists** | No | No |

The second is simplest, but it blocks in exactly the case that the feature is for. The lists already give durable, signed, gossiped
state with catch-up after a lost disk, so Paxos cost one file of about 130 lines and no new call.

**A wrong guess.** The first rule for rounds was "move to the lowest round that a majority can reach", so that one steward could not
drag the others up. A test of 300 random schedules stuck at seed 23: a dead steward's vote in round 0 held one survivor there, while
the other was in round 2. A steward now signs if it can, and otherwise joins the next round in which anyone backs its change. Rounds
are capped by the date in seconds, so nobody can use them up.

A majority cannot tolerate a steward who signs both sides; that needs four stewards for one liar. It is stated as a limit.

## The roster during a change

A new steward has no list, and the old one's must stop counting at once. A client with an old file gets the chain before the lists,
and on the slowest lane the lists take minutes. If two of three stewards are new, its roster would be empty meanwhile, and it would
drop the guard that is sending it the lists.

| Option | Why not |
|---|---|
| Keep the old stewards in force until the new lists have come | Two sets of stewards in every node, and a former steward's list lives on |
| Put the roster in the amendment | 200 kB for each change at 3,000 servers, for ever |
| **Count the node's last roster as each newcomer's vote** | Chosen. It is also the newcomer's own first list |

That roster is saved unsigned, so a forged file could have carried any roster under the true fingerprint. The fingerprint
therefore covers it whenever it is there.

## Checks

`crates/net/src/roster/tests/succession.rs` checks the rules. `crates/sim/tests/sim/succession.rs` runs rival changes on three and five
stewards that are restarted and cut off. `founding::years` replaces all three stewards on real processes, and then joins a server, a
steward and a client from the first export.
With the rule against changing a signed vote taken out, the test of rival changes reports a split at seed 73.

## The rules of a vote

1. A steward backs one change in each round. It moves up to a later round in which another backs the same change.
2. It signs once a majority back that change in its round. A majority's signatures in one round make the amendment.
3. Having signed, it backs another change only if someone has signed that one in a later round.
