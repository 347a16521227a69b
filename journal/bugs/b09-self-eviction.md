# B9: a lone publish evicted its own upload

**Found by** the storage tester, a model. With the couriers nearly full, 14 MB failed after 80 s and left 1,600 slots sealed for good.

**Cause.** The room counted every free slot, although a stripe cannot use them all. The publish began, and its later blocks pushed its earlier ones off the full holders.

**Fix.** The room now also ends where placement does (`room.rs`), so such a publish hears "full" before it pays.

- Every block needs a place in each house ([B1](b01-one-full-house.md)).
- Sixteen blocks of a stripe must reach a rightful holder. With a share `f` of the ring on full holders, a block misses with chance `f³`. By calculation 6% of stripes then fail at `f` = 0.6, and 45% at 0.7, so the room ends at 0.6.

The second limit came from asking whether the first was enough. It was not: full founders beside empty newcomers allow the same failure with both houses level.

**Why eviction is unchanged.** A block loses all its uploaded copies only if all three rightful holders are full. A stripe that loses nine that way could not have been placed either. With fewer, the seal puts them back on fallbacks.

**Cost.** "Full" comes while one house, or a few newcomers, still have slots. Repair's moves bring the newcomers' room back.

**Tests.** Simulator, in `repair::`: `one_house::a_slow_publish_is_refused_at_once_or_saved_and_never_evicts_itself` and `growth::a_publish_is_refused_before_it_pays_while_most_of_the_ring_is_on_full_founders`.
The first, as first written, passed on 0.4: its file was too large for the old count too.
