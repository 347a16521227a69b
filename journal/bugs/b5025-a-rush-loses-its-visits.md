# B5025: in the weekly rush, nine in ten lose their visit (open)

**Found by** the model of [a month of volunteers](../a-month-of-volunteers.md). They lose their usher with it, while the ports of servers on plans stand idle.

**Cause, from reading.** A visitor that its guard refuses asks no other, and a plan's savings lend little to links.

**To try.** Send refused visitors to another guard, and measure it on real servers. No fix has been tried.

**Test.** None.
