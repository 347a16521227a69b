# B3340: frozen clients could end a middle's link, and the legs of others on it

**Found by** `relay::frozen_clients_share_one_bound_and_cost_the_others_nothing`, once unrelated changes had reshuffled its seed. Four other seeds passed.

**Cause.** A middle holds cells for quiet clients until little of its 64 MiB is left: about five times what one leg holds. A link with 30 legs on `newsroom` queues 5 MB at once, found no room, and was ended, with nothing standing in its queue.

**Fix.** Held cells leave a quarter of the bound to links. The test is unchanged.
