# A shorter manual

## The problem

`docs/` had 35,500 words at 0.5 and 52,050 once 0.6's features were in, by `wc -w`. The aim was 32,000, with every reason, limit and format kept.
The sentences were already short, so trimming them gained little. Three things took the room:

- One limit stood in up to four places: a guide, the threat model, a reference page and the known issues.
- Reference pages gave every timer and special case, one patch after another.
- Tables repeated, field by field, Rust types that postcard encodes.

## Options

| Option | `docs/` | Why not |
|---|---|---|
| Move every byte layout beside its crate | About 38,000, estimated | Nothing gets shorter |
| Drop the stored formats | About 43,000, estimated | They are what lets someone read a file without this code. `check_vectors.py` is written from one |
| Say each fact once, leave timers to the code, and link to postcard types | About 30,000 | Chosen |

## What it cost

- Most timers, retries and special cases of circuits, repair, draws and the broadcast are now only in the code and its comments. Commit `4f54d5dd` has the long pages.
- The fields of calls, errands, and the wallet's and ledger's records are only in the linked types. A second implementation would have to read those. Layouts that are written by hand, and the other stored formats, stay in full.
- About 2,000 words moved and were not cut: the rules of the history check and the simulator's excuses now sit beside those checkers.

The changelog went from 9,355 words to about 5,000. Older releases keep every step of their upgrade, and a summary in place of the list of fixes.
