# B3660: TCP's window hints at which holders a courier has read from (open)

**Found by** adding slow start to [the cache's game](../cold-holders.md#what-reply-times-show).

A block passes a new connection's first window, so the first from each holder takes a round trip more than later ones. A courier replays the handshake, but not that round trip.
Among 300 servers, just after a courier's start, a trained spy scores 0.63 (± 0.08). Dialling one holder at a time, as 0.7 does, gave 0.54 to 0.66. The cause is inferred from which scores lean.

**To try.** Have each read on a connection that is not kept take as long as its first block did, and open a kept connection's window with padding.

**Test.** The setting "one circuit, slow start" of `privacy::cache::reply_times_over_many_trials`, which is expected to fail on it.
