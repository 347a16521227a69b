# B3522: what is read ahead is not counted in the client's memory (open)

**Found by** reading. It has not been measured.

Each publication that is opened with `open_to_read` keeps up to 128 columns, or 4 MiB. `EarlyReads::keep` fills those with whatever is read, on any lane. None of it is taken from `MemoryPool`, as the root stack of a whole fetch is.

The page keeps this for only two publications. But `list`, `search` and `fetch --only` each open one, so 256 such fetches of different keys can hold 1 GiB beyond the pool. That is a bound for each object, and none for the client (R11).

**To try.** Take spare room from the pool at the opening, and open without reading ahead if there is none.
