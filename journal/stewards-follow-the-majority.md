# Stewards take over what a majority has decided

The roster is counted afresh from the lists, so a decision lasted only while all its signers ran, stayed stewards and kept their minds. B34, B37 and half of B32 came from that.

| Option | Why not, or why |
|---|---|
| Nodes remember what was once in force | Nodes with different pasts would have different rosters |
| Sign decisions, and not lists | A new format for every server and client |
| Tell people to run `second` | The guide did |
| **Each steward copies what is in force into its own list** | Chosen. No format changes, and 0.4's nodes count the same roster |

The hard part is to tell an entry that is out of date from a proposal. It is out of date if a majority have agreed on something else *later*, by versions that follow what each signer had seen. A copy is dated as early as
an update allows, or it would outrank a proposal that waits. The front page has no version of its own, so a steward notes what was in force when it named one. A restore loses that note, and with it the proposal.

**Cost.** One steward can no longer take back a bare majority's admission alone, unless the others have been down since. An application leaves the third steward's queue once two have approved it.

**Left.** A list has one vote on each matter. So two stewards who name different new front pages, or addresses, can leave no majority for any, and one signer can undo what the others have been down for.
The two `known_bug_b37_` tests in `roster/tests` show it.

## The model

`stewards::model` runs 60 random steps on three and five stewards: proposals, `second`, moves, the front page, outages, restores, wrong dates, and replacing, removing and adding stewards. After each it compares the roster with a map of
what majorities decided. CI runs 12 seeds, and 60 passed with `SEEDS=60`. Of 13 bugs that were planted in the lists' code, each fails a test of its own, and five fail the model: reusing a revocation's place, dating a newcomer's
copy today, not following, not calling a quiet steward, and not calling back.

The model's first "move" only changed the listed address. The server still answered at the old one, and the stewards rightly moved it back.
