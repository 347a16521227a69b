# B142: with most of a house full, publishes paid and then failed

**Found by** the repair tester, a model. With 24 small middles full and one large one nearly empty, every publish paid and ended with "the network is full".

**Cause.** Since [B1](b01-one-full-house.md) a block needs a place among the first ten servers of each house. The room counted the slots of the whole house.

**Fix.** `room.rs` takes a house's servers in the order in which they will fill up. The room ends where one block in 1,000 would find all ten of its candidates full.
That is at about half of a large house, at 13 servers of 20, and never in a house of ten or fewer.

The first version forgot that what full servers turn away fills the others sooner, and one run of three still had a paid failure.

**Cost.** "Full" comes while the large servers of such a house still have slots. Just short of the limit, by calculation, up to one stripe in 40 still finds no place.

**Test.** `a_house_is_full_once_blocks_may_find_all_their_candidates_in_it_full` in `room.rs`.
