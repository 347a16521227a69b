# K36: a restart makes unfinished uploads permanent

**Found by** an earlier review, in [the last room](../last-room.md). B10 was its worst effect, and is fixed. The copies still keep their room: 11 slots of one holder for one stripe, in the test.

**Cause.** Which copies are unsaved is known only in memory.

**Why it stays.** After a restart, the holder could learn it only from its own disk or from others.

- A mark on the disk shows a seizer which blocks are new, and which stripe of a stack a publish brought. That breaks R2 and R14.
- The others' marks go when they restart or reuse the room. What is left is a stripe of which they have too little, and so is the last of a saved stripe whose holders were lost. Erasing on that evidence was B2 and B140.
- While the others still have their marks, they show that *they* got no seal, and not that this holder signed none. Two lying operators and an outage would then be enough to erase a copy that was signed for (R6).
  `server retire` uses that evidence, but only to advise, and erases nothing.

So a fix trades privacy or saved data for room. I wrote none.

**Test.** `repair::retiring::known_bug_k36_unfinished_uploads_give_their_room_back_after_a_restart`.

## Asking the others, built after all

The argument above is about two liars. It does not hold against a majority.

**Fix** (`repair/unwanted.rs`). A holder already finds the copies that nobody takes. It now asks their stripe's rightful holders, and marks them unsaved again if most of those operators have unsaved copies of it,
for over eight columns, and the network does not know it as saved. Nothing is erased: the copies only give way when room is needed, and a resumed publish can still seal them.
A seal could race with the question. So the holder first notes its doubt, which any receipt or proof ends, and waits 16 s for the seals that it had signed for before.

**Cost.** One call to each rightful holder for each such stripe, whenever the withheld blocks are checked again. Nothing reaches the disk. If most of a stripe's operators lie, and it has also lost nearly all its other copies, the last ones can give way.

**What failed.** The first version did not mark a stripe with 16 saved columns. On eight holders one of them often has that many by itself. Its copies then spread at the next restart of another.

**Tests.** `repair::remains`: five tests. Three failed before. The other two are the safety checks: a seal at any moment, and half of the operators lying.

**Left.** If half of a stripe's holders restart within a minute or so, or the others' copies give way while this one is down, nobody knows any more. Test: `known_bug_k36_they_give_their_room_back_when_all_holders_restart_at_once`.

## Erasing them at a clean stop

That fix went when [saved became final](../last-copies.md). A holder could instead erase its unsaved copies when it is told to stop, which needs no mark and nobody's word. It was weighed by reading, and not built.
A rolling upgrade would then erase every copy of a long upload that is paid for and still running, and a pipe cannot be read again. It would also do nothing after a crash.

## Why no fix covers a power cut

Take two histories. In one, a holder got an upload and lost power. In the other it also signed the seal, a key was returned, and the other holders were then lost or lie. R2 and R14 demand that its disk be the same in both, and the others' answers can be too.
R16 forbids the copy to give way in the second history, so it cannot in the first, as R17 would have it. `remains::all_other_operators_cannot_have_the_last_copies_…` is the second.

**Next to try,** for a restart of the process alone: hand the marks over in memory that outlives it. That is not built.

## Erasing at a clean stop, built and measured

A holder erased some of its unsaved copies just before each restart. In the simulator, all eight holders then restarted in turn, two minutes after an upload of 6 MB, with a grace period of 20 s.

| It erases | A killed publish leaves, of 720 copies | Its resumption sends | A pipe that is still open |
|---|---|---|---|
| Nothing, as today | 720 | 2 stripes | Gets its key |
| What the publisher has abandoned | 720 | 2 stripes | Gets its key |
| What may already give way | 0 | 12 stripes | **Fails** |
| All | 0 | 12 stripes | **Fails** |

A holder cannot tell a dead upload from a slow one. So each rule that frees the room also destroys paid work that cannot be read again, on a network with plenty of room. A publish abandons its copies only when room is short. None of this was kept.

Handing the marks over is still not built. A file in shared memory can be swapped to disk, and outlives a stop, which breaks R2 and R14. The place for them would be systemd's store of file descriptors.

## Handing the marks to the stewards

Weighed, and not built. A holder that is told to stop could send its marks, encrypted under a key that it leaves on its disk and erases at the next start. Stewards would keep them in memory.
That covers no crash. And a disk that is restored from a backup of that moment would take old marks for new, so that a sealed copy could give way. It would risk saved data for room.
