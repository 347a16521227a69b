# B504, B505, B509, B513: keys left in a home, waits, and a parser's memory

**B504.** "Forget it" destroyed the way to a finished publish's key without a word. A checkpoint is encrypted under a ticket that is not kept, so after a restart the home could not tell finished from unfinished.
Saying "up to N keys" needs no new state, but one post leaves several checkpoints, so N would be far off. An empty file now marks a checkpoint whose key was given. It tells a searcher that some publish ended, and no more.
A checkpoint of 0.5 has no mark, and the question says so. The card now leaves out only the checkpoints of running and listed transfers, and Forget spares those, so it need not hide.

**B505.** A copy after the client has stopped cannot reach it. The advice under a key now follows the checkpoint: still there, gone, or left behind by a stop. It says "gone" only after reading that back, as a removal can fail silently.

**B509.** The wait was the content's size over the lane's rate: 12 hours for 5.3.

| Option | Cost |
|---|---|
| Add the stored size to the head | A new format, and nothing for old files |
| Read the index | 17 KB for each 16 MiB, before the reader has asked for anything |
| **Work it out from the head** | None. Up to 16 MiB the head lists every piece. Above, a node's length shows how many stacks it names |

My first estimate took every stack for full, and said 48 s for 1 MB of noise before 20 MB of zeros, which is about 32. The stack before the root now counts as half.
The test allows 5% on four mixtures, but that one is still half a stack off. Past 8 GiB the page says "at most". A folder's size is the sum of its files once its list is known.
A story's row and a post's question still show a folder with its list: a feed's entry has only that size.

**B513.** `RLIMIT_DATA` leaves out shared mappings, and also stacks and read-only mappings, whose page tables cost memory. Filtering the flags of `mmap` would have to name each kind.
`RLIMIT_AS`, at what is mapped at the start and 1 GiB more, covers all of them.

## Two faults that a model tester then found

**An old key took a later publish's checkpoint with it.** Since B502 a file keeps its ticket through an edit, so two rows share one. Copying the first key deleted what a paused second publish had paid for, or the only way back to the second key while its row still promised one.
The mark of a finished publish cannot tell two finished ones apart. A row now keeps the hash of its checkpoint's random header, and deletes only a checkpoint that has it.

**A running post counted as left unfinished,** since a checkpoint was in use only while its own part went up. "Forget it" deleted them under the post, which ended with a token held. They are now in use until the work ends.

A post's question says "at most" for a folder. A story's row cannot (B532): an entry does not say that it is one.
