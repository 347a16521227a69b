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

## 0.8: the mark of 33,000 is missed

`docs/` and the README had grown from 36,500 words at 0.7 to 43,100, by `wc -w`. They now have **39,600**, with a new glossary and two worked examples of about 1,000 together. Some 2,900 of that count are tables' bars and other signs.

What went was what a module's comment or `--help` already says: the steps of Paxos, standings, resumed legs, hints and bundles, the modes of `bench`, each marker of a preview, and the results of 0.6's check. Commit `8356e046` has the long pages.

**A wrong guess** was that a quarter of the text was repetition, as in 0.6. It was about a tenth. The threat model is one limit to a sentence, and lost only 8%.

| To reach 33,000 | Words, estimated | Why not |
|---|--:|---|
| Move the layouts of files, feeds, the roster, the store and the index beside their crates | 7,000 | Nothing gets shorter, as above |
| Move only those of a home's and a server's private files | 1,000 | The same |
| Drop the guides' warnings that the threat model also has | 500 | Their readers do not read the threat model |

**Known issues.** The README had 99 ids, and keeps 71: those that lose data, give a wrong answer or break a promise. The other 28 are under "Limits" on the page that they concern, but B802 is among the threat model's cases. None was found to be fixed.
A script compared the ids, daggers, numbers and remedies before and after. B3601 and B3702 had no test, and now have a †.

**Words.** In the documents, *spare* is only a copy, a *slot* is only on a disk, a *mark* is only a visit's time, and an *edition* is only a folder's. Formats keep the field `edition`, and hash labels their words.
*Page*, *index*, *seal*, *round* and *label* still have more than one sense.

**In the code,** these were renamed, one sense to a commit. A field or variant that is stored or sent keeps its old name, as do the SDK's `Story::edition`, `Story::mark` and `Posted::edition`. So do printed texts, the benchmarks' rows and two tests that are named after those.

| Where | It said | It says | Fields and variants that stay |
|---|---|---|---|
| Repair | rescue | rebuild. In `gathering` a rescue still means seeking spare copies | |
| A holder's calls | `Spare`, `SignedSpare` | `FreeRoom`, `SignedFreeRoom` | |
| Feeds | heads, `Head` | `latest_notices`, `LatestNotice` | `heads`, `Item::Head` |
| Feeds | edition, `Editions` | release time, `ReleaseTimes` | `edition` |
| A steward's journal | edition | numbering | `edition` |
| Feeds | `Mark`, a notice's mark | `ShortHash`, `state_hash` | `mark`, `replaced_mark` |
| The roster | `Mark` | `TableName` | `mark` |
| The roster | slot | signer | |
| Passes | `Slot`, `Mark` | `Bundle`, `BundleName` | `slot`, `slots`, `mark`, `marks`, `Record::Slot` |

These remain, since work on speed was changing the same files. The counts are of matches, comments and tests included:

| The code says | Where | Matches | It should say |
|---|---|--:|---|
| spare | `client/src/carrier`, `circuit` | 80 | standby |
| spare | `relay/src`, `net/src` | 117 | lent, for bandwidth; visit, for `Lane::SPARE`; standby, for legs |
| slot | `client/src/carrier` | 76 | path history |
| slot | `circuit`, with its callers in `relay` and `net/src/lane.rs` | 22 | tail tick. The relay's `RunningSlot` is room on a link |
| mark | `net/src/hold.rs` and the carrier's holds | 44 | boundary |

*Mark* also keeps its everyday senses, as in a mark on a page or a story that is marked as read. The scripts were not changed.
