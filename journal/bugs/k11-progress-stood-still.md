# K11: a slow publish showed no progress for minutes

**Found by** the measurements in [slow-uploads.md](../slow-uploads.md).

**Cause.** Progress counted only parcels. A small file's are up in half a minute, so it then stood just short of its end while 1 MiB of randomizers came down. Beside fetches on `pocket` that takes eight minutes.
The publish itself was moving all the time: the starvation was [B47](b47-fetches-starve-other-errands.md).

**Fix.** On slow lanes, a stack's progress follows whichever is further behind: its parcels or its randomizers' bytes.

**Cost.** None, and the publish is no faster. R3 has the client download both randomizers whole.

**Test.** `slow_lanes::a_pocket_publish_beside_fetches_never_stands_still_for_a_minute`.
