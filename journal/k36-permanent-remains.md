# K36: a restart makes unfinished uploads permanent (open)

**Found by** an earlier review, in [the last room](last-room.md). B10 was its worst effect, and is fixed. The copies still keep their room: 11 slots of one holder for one stripe, in the test.

**Cause.** Which copies are unsaved is known only in memory.

**Why it stays.** After a restart, the holder could learn it only from its own disk or from others.

- A mark on the disk shows a seizer which blocks are new, and which stripe of a stack a publish brought. That breaks R2 and R14.
- The others' marks go when they restart or reuse the room. What is left is a stripe of which they have too little, and so is the last of a saved stripe whose holders were lost. Erasing on that evidence was B2 and B140.
- While the others still have their marks, they show that *they* got no seal, and not that this holder signed none. Two lying operators and an outage would then be enough to erase a copy that was signed for (R6).
  `server retire` uses that evidence, but only to advise, and erases nothing.

So a fix trades privacy or saved data for room. I wrote none.

**Test.** `repair::retiring::known_bug_k36_unfinished_uploads_give_their_room_back_after_a_restart`.
