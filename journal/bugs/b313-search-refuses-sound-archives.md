# B313, B314: the search for secrets refused sound bzip2 files

**Found by** a tester of the client's fixes, a model. Both came with the wider search of B20 and B305, and no release had them.

**B313.** A 0.3 MB file from `pbzip2` was refused after five minutes. The decoder reads every stream of a file and some bytes beyond, so the search then stepped back 128 KiB, and decoded each stream there to the end again.
The decoder now gets 32 bytes at a time, and the search goes on just before the end of the last sound block. Test: `samples::a_file_of_many_bzip2_streams_is_unpacked_about_once`.

**B314.** A piped tar with a 26 MB log in bzip2 was refused after a minute. A pipe's worker got 60 s for each piece, but it reads a whole member into memory before it unpacks that.
It now gets 30 minutes, as a file's second search does. Cost: a worker that hangs on a pipe is ended that much later. Test: `worker::tests::one_piece_of_a_pipe_may_take_longer_…`.

**Left.** Streams of xz that follow each other are still decoded more than once. Four hundred small ones took 3 s.
