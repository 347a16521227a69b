# B5422: beside a checkpoint of 0.7 or 0.8, an edit of the last file passed for a new index

**Found by** a model tester who tried to break [B5051's fix](b5051-another-index-pays-again.md), on real processes. No leak was shown, and it was never released. We had known of it, and wrongly left it as a limit: it breaks PUB16.

**Cause.** Those checkpoints hash the files and the index together, and one load has some of both.

**Fix.** Such a checkpoint goes on with another index only if no file or folder of the source has changed since the checkpoint was created. Where the disk keeps no time of creation, it starts afresh.

**Second fix.** An edit that put the file's time back still passed. The time of last change, which no program can set, must now be older than the checkpoint's too. A checkpoint that was copied with its times starts afresh.

**What remains.** A backup from before 0.9 that is restored with new times, after the edit, is the rest of [B5341](b5341-a-restored-home-keeps-the-salt.md). The key shows nothing of the old load, since each piece of a tree has its own salt.

**Tests.** `passes::paying::other_index`, and `b5422_…` in the SDK's `source::ticket`.
