# Knowing that a source has not changed

**Problem.** A reporter who redacted a file while its folder uploaded got a key for the unredacted text. 0.2 compared inode, size, mtime and
ctime, but only while it read each file. It also took a `chmod` for a change.

| Option | Sees an edit that restores mtime | Ignores `chmod` | Cost |
|---|---|---|---|
| Size, mtime and ctime, checked again at the end | yes | no | a `stat` a file |
| Without ctime | no, and `exiftool -P` restores mtime when it strips details | yes | the same |
| Hash only where ctime moved | only after the first read: there is no hash from the summary | mostly | small |
| **Hash at the survey, while sending, and at the end** | yes | yes | two more reads of the source |

These were reasoned, not built. The last needs no ctime, which Windows and FAT lack, and its first pass also finds unreadable files and our own
secrets before anything is sent. The fastest lane publishes 4 MiB/s, which is far slower than any disk reads.

The last check comes after the last receipt. Checking before the seal would waste no room, but would miss an edit during the seal, and
a withheld key is what that reporter wants.

# Saving under names that the disk accepts

0.2 created every entry under its own name before the download, and refused the folder on a collision. Mending names there would have needed
a stored map for resumes. Now files are numbered until all have arrived, and named in one last pass that asks the disk. That removed the inode
comparison, and a resume no longer depends on the disk that it began on.

Wrong guess: that a disk refuses what it cannot store. Linux's FAT driver and Windows drop a trailing dot silently, and NTFS reads `a:b` as a stream
of `a`. So one probe decides whether Windows' rules apply. exFAT through FUSE also reports a forbidden name as "no such file".

`fetch --output -` is refused. Standard output cannot take bytes back, so it would need a plain-text copy in a temporary folder that the user did not choose.
