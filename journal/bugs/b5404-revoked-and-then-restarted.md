# B5404, B5405: keepers that restarted just after a revocation restored nothing, and said that all was well

**Found by** a model tester, against [B5000's fix](b5000-restarted-keepers-never-restore.md). The founders were revoked, and the others restarted within a grace period. 227 of 240 blocks had no saved copy, a fetch failed, and `steward status` passed.

**Causes.** No roster shows where a revoked holder was, and what a keeper owed for it was only in memory (B5404). A keeper also said that it owed nothing during the grace period before it looks (B5405).

**Fix** (`spares/revocations.rs`). At a revocation a keeper writes the roster from before it to `earlier.toml`, and empties that file once it owes nothing. After a start it looks at each copy against that roster too. From a holder's leaving until the look, it says "unknown".

| Option | Verdict |
|---|---|
| A flag in the bookmark, and after a start the first 64th of the copies taken for orphans | Built first. On large disks it missed one lost stripe in ten (calculated), the status passed, and a resize dropped the flag |
| The revoked holders in the bookmark | It has room for three |
| The revoked holders in a file | Loses the settled ring, which is where blocks lie during a growth |
| **The whole roster in a file** | Chosen. It is public, so R14 allows it |

**Cost.** One more copy of the roster on the disk, for about a grace period after each revocation. `steward status` fails for a grace period after a holder has left.

**Left.** The file has the roster from before the first revocation that is still owed. So it lacks a holder that joins, gets blocks and is revoked in that time. Those blocks are found [as their copies end](b5000-restarted-keepers-never-restore.md).

**Tests.** `raids::last_copies::b5404_…` (two).
