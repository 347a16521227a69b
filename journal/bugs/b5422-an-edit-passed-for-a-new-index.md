# B5422: beside a checkpoint of 0.7 or 0.8, an edit of the last file passed for a new index

**Found by** a model tester who tried to break [B5051's fix](b5051-another-index-pays-again.md), on real processes. No leak was shown, and it was never released. We had known of it, and wrongly left it as a limit: it breaks PUB16.

**Cause.** Those checkpoints hash the files and the index together, and one load has some of both.

**Fix.** Such a checkpoint goes on with another index only if no file or folder of the source has changed since the checkpoint was created. Where the disk keeps no time of creation, it starts afresh.

**What remains.** An edit that puts the file's time back, or a home that was restored after the edit, still passes. The key then shows nothing of the old load, since each piece of a tree has its own salt.

**Tests.** `passes::paying::other_index`, and `b5422_…` in the SDK's `source::ticket`.
