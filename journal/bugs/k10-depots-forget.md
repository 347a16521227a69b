# K10: a `pocket` publish never ended while middles kept restarting

**Found by** the measurements in [slow-uploads.md](../slow-uploads.md).

**Cause.** A load takes 27 minutes on `pocket`, and a depot keeps parcels in memory. With six middles and one restart a minute, all three depots of a parcel had forgotten it within about ten minutes. Nothing put a lost copy back.

**Fix.** Five seconds after a start, a middle that has blocks, and so has run before, sends `Refill` to up to 48 others. Each sends it the parcels of which it is a depot, with their permits, one at a time on a background connection.
The caller gets only what couriers would have sent it, and checks it in the same way.

**Turned down.** Depots that poll each other would take a cull for a loss, and push old parcels back in. Sending again from the client is slower than the forgetting.

**Cost.** Call 74, which older servers answer as unknown. A parcel's three hours start again on the refilled depot. Among more than 48 middles only a part comes back.

**Tests.** In `transfer::slow_lanes`: `parcels_outlast_a_restart_of_every_middle_in_turn` and `a_pocket_megabyte_goes_up_while_a_middle_is_killed_each_minute`.
