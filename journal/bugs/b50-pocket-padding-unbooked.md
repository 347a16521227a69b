# B50: idle `pocket` clients took small relays past their `bandwidth`

**Found by** the links tester, a model: up to 229% on servers of 1 Mbit/s.

**Cause.** Each `pocket` link between relays is padded for six more circuits than it runs, about 15 KB/s that no grant booked.

**Fix.** Each link books the difference between what it sends and what its circuits were granted (`relay/headroom.rs`). It keeps the six spare circuits only while they fit in the lanes' share.
That follows the number of circuits, and never what they carry (R7). Calls take only what this leaves (B42). The script's busiest server now sends 71%.

**Cost.** On a link without the padding, a cell can wait up to 625 ms at that hop.

**Test.** `capped_holders::idle_pocket_clients_take_no_relay_past_its_bandwidth`.
