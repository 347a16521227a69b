# B152: a kept story gave way to an older one

**Found by** the home tester, a model, after the fix of B53. One feed had filled the room. The reader followed a second, whose story was older than all, and a newer story was erased for it.

**Cause.** With two feeds, each is planned half of the room. The first feed's stories beyond its half ranked after every planned story, whatever their age, in memory and in the file.

**Fix.** A story is not fetched ahead if it would take the room of a newer one that has arrived. The file keeps the newest first. A feed's newer stories still win its half.

**Cost.** When the room is full, a new follow's older stories are fetched only when opened. In a file that is smaller than the memory for stories, a busy feed can take the whole file.

**Test.** Simulator, `feeds::keeping::an_older_story_of_a_second_feed_takes_only_room_that_is_free`.

**Turned down.** Evicting by age alone would let one busy feed push out all others, and would fetch the older story only to drop it.
