# B142: with most of a house full, publishes paid and then failed

**Found by** the repair tester, a model. With 24 small middles full and one large one nearly empty, every publish paid and ended with "the network is full".

**Cause.** Since [B1](b01-one-full-house.md) a block needs a place among the first ten servers of each house. The room counted the slots of the whole house.

**Fix.** `room.rs` takes a house's servers in the order in which they will fill up. The room ends where one block in 1,000 would find all ten of its candidates full.
That is at about half of a large house, at 13 servers of 20, and never in a house of ten or fewer.

The first version forgot that what full servers turn away fills the others sooner, and one run of three still had a paid failure.

**Cost.** "Full" comes while the large servers of such a house still have slots. Just short of the limit, by calculation, up to one stripe in 40 still finds no place.

**Test.** `a_house_is_full_once_blocks_may_find_all_their_candidates_in_it_full` in `room.rs`.

## What is left (open)

A block whose ten candidates in a house are full has no place, while the estimate still shows room. A smaller chance than 1 in 1,000 only makes that rarer, and gives up more of the room.
The client could check a stripe's own name before it pays, and change the filler, but only where the sample is the whole ring. Neither was built.
Test: `room::known_bug_b142_every_block_has_a_place_while_the_holders_word_shows_room`.

## Choosing stripes that have a place

**Fix.** The holders' signed answers name those that are full. Before a publish notes or pays for a new stripe, it checks that each of its blocks has three places among the others.
If not, it takes other randomizers, up to three times, which gives the stripe another name. Changing the filler would not do, as a full stripe has none.

An exact estimate, which says "full" as soon as any part of the ring is shut out, was not built. It would give up the room of every large server for a sliver of the ring.

**Cost.** One more pair of randomizers for such a stripe. A stack is noted only after the first look at the room, which its upload waited for anyway.

**Test.** `room::a_publish_makes_no_stripe_of_which_a_block_would_find_all_its_candidates_full`. It first used read-only disks, which say "full" only for 5 s after a write, and passed by luck. Its disks are now really full.

**Left.** With over 48 holders the client hears from only some. A holder can also fill up between the look and the store. The expected failure now uses 60 holders.

## A place further on (fixed)

Two patches had tried to foresee which stripes have no place, and no sample can. So such a block now gets one.

**Fix.** Where two copies lie in one house, one of them with a rightful holder, the third may go as far round the ring as repair does: 64 servers. That holds for up to four blocks of a stripe.
The far holder takes it only if it is paid for, and once it has asked its house's ten candidates itself and none has room. At the limit of the room, by calculation, five such blocks meet in one stripe of 10^10.

**What failed.** At first far holders took any paid block, and `a_holder_takes_only_what_the_ring_puts_near_it` rightly failed.

**Cost.** Ten calls for such a block. An abandonment misses the far copy, which gives way later. All three parties need 0.7.

**Test.** `room::a_block_whose_candidates_in_a_house_are_full_finds_a_place_further_on` stores and seals such a stripe among 80 holders. It replaces the expected failure, which only compared the estimate with the candidates.
