# Give `archive` an uplink, and fill it

**Problem.** A publish ran at 3.7 MiB/s on `newsroom`, and at 4.7 on `archive`. A leak of 250 GB would take 15 hours.

**Roofline.** R3 has the client download two randomizers for each stripe that it uploads, so a lane publishes at the lesser of its uplink and half its downlink. That is 4 MiB/s on `newsroom`, which was near it, and 8 on `archive`.

One run each, of a file of random bytes, with 30 servers on a machine with a load of about 60 on 32 cores. The rate is that of the upload alone.

| Change | MB/s |
|---|---|
| None | 7 |
| An uplink of 40 MiB/s, and 48 stacks on their way in place of 24 | 18 |
| 120 stacks, and no narrow pick after a repeat | 41 |

- The first guess was that picks queue behind uploads. They do not, since flows take turns in a cell. Timing each step showed 0.4 s for a pick, 0.6 s for the download and 0.6 s for the store.
  In a store that has no unused stripe left, as any new test network's, a pick takes 1.4 s and at worst 5, since it is repeated wider. Stacks are finished in order, so the slowest of a window sets the pace.
- The rest of the gap from 7 to 4.7 was the check before the upload, and the sealing after it.
- One thread checked every receipt. That is about 70 s for 4 GB in a large fleet (calculated), so `archive` now checks on four. Its gain alone was not measured.

**Why not a sixth lane.** It would break no mirror whose uplink is under 400 Mbit/s. But everyone on it would be a publisher, and `archive`'s few mirrors are the only crowd that such a publisher has.

**Cost.** An `archive` client sends five times the padding, and holds up to 280 MB while it publishes.
