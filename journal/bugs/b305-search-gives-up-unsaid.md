# B305: a pass was published when the search for secrets gave up

**Found by** the fourth tester of the clients, a model: in a zip of 45,000 files, behind a blank disk image in a `.tar.xz`, and after Ctrl-Z for 80 s.

**Cause.** The search had two answers. A limit, or a worker that was killed for its time, counted as "no secret". And that time ran on while the job was stopped.

**Fix.** It has a third, `GAVE_UP`. A file is then searched again with decompressors alone, which may unpack 64 GiB and 4,000 times the file's size. If that gives up too, or if it is a pipe, there is no key.
A worker's time is counted in steps of 0.1 s, and not while its parent reads for it. The long zip was mended by B20's second fix.

**Cost.** A bomb is refused only after minutes, and cannot be published as it is. A piped document that crashes the worker must be saved to a file first.

**Tests.** `secrets::a_secret_is_refused_where_the_first_search_gives_up`, `a_search_that_breaks_off_does_not_say_that_there_is_no_secret` and `a_bomb_is_not_called_free_of_secrets`.
