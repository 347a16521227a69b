# B3821: a repair that stays busy stops the timetable of spare copies

**Found by** a second reader, a model, by reading.

**Cause.** The round after a loss waits until repair is idle. That wait used to end once the copies fell due anyway. Since 1fa93074 it has no end, and `give_what_is_due` gives nothing meanwhile.
So a holder whose queue never empties, as with weeks of moves on a monthly plan, gives no copy at all, and counts no further loss. Copies are then not replaced within 27 days.

**Fix.** The wait ends every ten minutes, the timetable's usual step, to give what has fallen due. The test is `raids::timetable::b3821_…`, which checks each second that the givers' repair is still busy. It fails if the wait has no end.

**What is left.** A further loss is counted only once repair rests or the timetable has caught up. Its round would wait for repair too.
