# B5404, B5405: keepers that restarted just after a revocation restored nothing, and said that all was well

**Found by** a model tester, against [B5000's fix](b5000-restarted-keepers-never-restore.md). The founders were revoked, and the others restarted within a grace period. 227 of 240 blocks had no saved copy, a fetch failed, and `steward status` passed.

**Causes.** No roster shows where a revoked holder was, and what a keeper owed for it was only in memory (B5404). A keeper also said that it owed nothing during the grace period before it looks (B5405).

**Fix.** The bookmark notes at once that a holder was revoked, until nothing is owed. A keeper that starts with that note takes the first copies that it finds for orphans: a 64th of its slots, and 104. Repair saves a stripe from any one column. From a holder's leaving until the look, a keeper says "unknown".

**Cost.** Such a restart passes those copies on twice each, needed or not. `steward status` fails for a grace period after a holder has left.

**Left.** On large disks the sample is about 3% of the copies, which misses about one lost stripe in ten (calculated). Those wait until their first copy ends, and no status shows them. A resize in that time drops the note.

**Test.** `raids::last_copies::b5404_…`.
