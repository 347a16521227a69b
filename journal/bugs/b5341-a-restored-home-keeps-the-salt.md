# B5341: after a home was restored, a redacted file's key could confirm what was taken out (in part)

**Found by** a model tester, on real processes. A backup was made during a publish, which went further and was stopped. A name that had gone up was blanked, the home restored, and the publish repeated. With the new key and the holders' disks, four guesses confirmed the name.

**Cause.** A checkpoint was taken for the whole list of what was sent, and nothing told a restored one from the latest. A file's key gives its salt away.

| Option | Outcome |
|---|---|
| Start afresh after any edit | Ends it, snapshots too. But an edit of what has not gone up would be paid for twice, which `paying::an_editors_new_file_…` forbids |
| Note the whole source's hash, and demand it of a copy | Misses a source that was edited, sent further, and put back |
| A salt for each piece of a file, as a tree has | Ends it, but is a new format |
| **Tell a copy by the disk's time of last change, and then demand a source that has not changed since** | Chosen. No program can set that time, on the checkpoint or on the source |

**Fix.** A stamp beside each checkpoint says which file it is, and when it last changed. A checkpoint that does not fit its stamp is a copy, and stays one.

**Cost.** One small write for each record. After a home is restored or moved, a source that was touched or renamed is paid for again.

**What remains.** A snapshot of the whole disk that is rolled back leaves no trace, and a checkpoint from before 0.9 has no stamp. Nor can a home on FAT tell.

**Tests.** End to end, `paying::b5341_…`. For a snapshot, `passes::paying::changes::known_bug_b5341_…` is expected to fail.
