# B57: a follower whose clock stood still missed a post

**Found by** the feeds tester, a model. After a pause of 130 s with its clock stopped, as in a suspended virtual machine, a follower lacked a post for hours and called the feed up to date.

**Cause.** The client measured a gap in its news by the wall clock alone.

**Fix.** Guards hang up on a client that is silent for 10 s. So if circuits run on a link that is newer than the last news, the gap is taken as unknown, and the client
catches up by checklists, as after a start. A spare link that takes over proves that there was no gap.

**Cost.** Each reconnection fetches the checklists again, and looks up feeds that have no notice. Couriers can tell that such a client has just connected, as after a start.
A guard can cause that by hanging up, where it needed an outage of ten minutes before.

**Test.** Simulator, `feeds::keeping::a_reader_whose_clock_stood_still_finds_what_was_posted_meanwhile`.

**Turned down.** The monotonic clock stops in such a pause too. Catching up after any broken circuit would let a courier mark the client's next one (R20).
