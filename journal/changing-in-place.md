# Changing a server in place

In 0.2 a new capacity meant handing every block over, making a new store and taking the blocks back. A new address or size also
dropped the server from the ring whenever a bare majority of stewards changed it one after the other, since they had to agree on
every field. The options below were weighed on paper; only the chosen ones were built.

## The roster

Points and bandwidth are now the most that a majority grant, so there is always an answer, and it moves one way. An address has no
such order, and one steward must not choose it: clients dial their guards. So an entry may back a second address.

The stewards could follow any address at which the server's key answers, with no approval. That would let whoever seizes a guard's
disk bring it back on a machine of their own, with its place in clients' lists. So a move needs approval, which can be given ahead;
the stewards then switch when the server does.

## The store

The table of slots comes before the slots, and each label is sealed to its offset, so a larger table seemed to move every block.

| Option | Cost for a 270 GB store |
|---|---|
| Copy to a new file | Needs both sizes free at once |
| Shift the slots | Rewrites all of it while down, well past the grace period |
| A second table after the slots | A new disk format |
| **Grow the table by whole slots, and renumber** | Rewrites the table, and one slot for each 170 MB added |

A slot is nine pages, so sizes go in steps of nine table pages, or 170 MB. The table can be rebuilt from the slots, so erasing it first
makes each later step safe against a crash; `crates/sim/tests/sim/resize.rs` cuts the power at every sync. The slow part, filling the new
space with noise, runs beside the server. Shrinking still copies the blocks in the part that goes while the server is down.
