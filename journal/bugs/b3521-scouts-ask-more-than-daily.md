# B3521: a client asks other guards for the roster more often than once a day (open)

**Found by** reading. It has not been reproduced.

R8 allows that once a day. But `Scouting::rests_until` is only in memory, so each start and each tab asks again. A round that reached nobody is repeated after ten minutes.
The roster's age comes from the local date, so a clock that is a day fast makes any roster stale.

It asks the same eight guards each time, so no further server learns its address. Those eight, and a watcher, see more of its starts.

**To try.** Keep the day of the last round beside the day's ration, or reword R8.
