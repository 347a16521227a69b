# B3522: what is read ahead was not counted in the client's memory

**Found by** reading.

Each publication that is opened with `open_to_read` keeps up to 128 columns, or 4 MiB. `EarlyReads::keep` fills those with whatever is read, on any lane. None of it was taken from `MemoryPool`.
`list`, `search` and `fetch --only` each open one, so 256 such fetches of different keys could hold 1 GiB. That was a bound for each object, and none for the client (R11).

**Fix.** Each early read takes room for its bytes from 16 MiB that all open publications share. Without room it is neither sent nor kept, and its reader asks for the bytes itself.

**Not built.** Taking 4 MiB of the fetches' pool at the opening: sixteen idle publications would leave fetches only their reserves.

**Cost.** While others hold all the room, a publication is as slow as with no reading ahead. Four large ones can hold it until they are closed or forgotten.

**Test.** `ahead::b3522_all_open_publications_keep_16_mib_at_most_and_give_it_back` reads eight open files of 3 MB twice, and counts what the second pass does not ask for.
