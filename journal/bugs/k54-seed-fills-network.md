# K54: `seed` could fill a network for good

**Found by** the developers, models. With 16 MiB disks listed as 512 MiB, `seed --count 40` ran until the network was full.

**Cause.** It judged the room by the roster, which rounds tiny disks up and knows nothing of what is stored.

**Fix.** Before each batch it asks the holders, as a publish does, whether twice what is left would fit.

**Cost.** One errand for each 250 stripes. If too few holders answer, or the network has not switched over, only the roster's estimate applies.

**Test.** End to end: `stewards_found_a_network_replace_its_pass_and_revoke_a_server`, which fills the network if the question is taken out.
