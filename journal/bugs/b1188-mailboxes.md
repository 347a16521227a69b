# B1188, B1094, B1091: large mailboxes did not open, or were fetched for each message

**Found by** two model testers.

**How it showed.** No hit in a mailbox over 128 MiB could be saved. A search with 15 hits fetched one of 17 MB 15 times.

**Cause.** Each message was taken from the whole mailbox in memory. The message then was the newest thing kept, so its mailbox was dropped.

**Fix.** `browse/src/mailbox.rs` reads 8 MiB at a time, with the indexer's own splitter, and remembers where messages start. The worker gets one message. Stretches, mails and zips are kept apart from the files that come out of them.
A mailbox in a zip is read to its end once, for the checksum. A copy of the inflater's state at each stretch, about 43 kB, lets any be unpacked again.
Mails and packed inner zips now open up to the indexer's 256 MB, since search printed paths in those too (B1222).

**Options.** Offsets in the index would save the first reading, but need a new format, and help neither 0.6's publications nor links.

**Cost.** An open publication may keep 128 MiB of mail and 128 MiB of zips, where it kept 16 MiB of each.

**Tests.** `mail::messages_of_a_mailbox_too_large_for_memory_are_searched_and_saved`, and the tests beside it.
