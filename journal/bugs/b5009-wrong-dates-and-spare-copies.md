# B5009: one start with a wrong date erased spare copies, skipped rounds, or took all memory

**Found by** two model testers, with faketime.

**Cause.** The holder's own date was trusted. With no bookmark it became the date that erases. A date ahead moved the bookmark although keepers refused, and one behind set the erasing date back for good. In 1970, counting rounds backwards never ended.

**Fix** (`spares/calendar.rs`). A holder asks 15 others for the date at its start, and whenever its clock leaves its timers by an hour. It takes their median if its own is further off than that. Nothing ends, and the bookmark stays, until most have answered. It asks the same holders each time, or a tenth that lies would win sooner or later.

If most dates are wrong alike, the erasing date still moves only twice as fast as the timers, and now in both directions. A new block's copies are counted down to round 0, and are 16 at most. Over a round ahead, a giver goes only as far as most keepers would take.

**Cost.** A new call, in place of `HowFarAhead`. Until they are upgraded, holders on 0.8 cannot learn the lead from upgraded ones, and count as agreeing with any date.

**Left.** If most holders are far ahead alike, the copies that they give meanwhile last that much longer. In a full fleet those crowd out later ones.

**Tests.** `raids::lifetime::b5009_…` (three), `timetable::tests::b5009_…` and `bookmark::tests::b5009_…`.
