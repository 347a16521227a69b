# B3521: a client asks other guards for the roster more often than once a day

**Found by** reading.

R8 allows that once a day. But `Scouting::rests_until` was only in memory, so each start and each tab asked again. A round that reached nobody was repeated after ten minutes.
The roster's age comes from the local date, so a clock that is a day fast makes any roster stale.

It asks the same eight guards each time, so no further server learns its address. Those eight, and a watcher, see more of its starts.

**The fix.** A round is booked before its first dial, by writing its day in the home (`saved-scouting.toml`) or in the browser's storage, as one step among all tabs. A day that is noted already, or that cannot be noted, has no round.
The day's ration was no place for it: a steady client has none, and it is saved only after the fact.

**What it costs.** A round that reaches nobody now counts too, since a blocker looks the same as a dead line. So a client that starts with no line, and whose eight guards were all revoked, waits until the next day or for a newer network file.

**Tests.** `long_absence::b3521_…` has three starts behind a blocker, and `scouting::tests` the home's note. No browser check covers the tabs.
