# B3660: TCP's window hinted at which holders a courier had read from (fixed in part)

**Found by** adding slow start to [the cache's game](../cold-holders.md#what-reply-times-show).

A block passes a new connection's first window, so the first from each holder takes a round trip more than later ones. A courier replayed the handshake, but not that round trip.

**Fix.** A kept connection is [padded with one block](../warm-holders.md#the-second-attempt). On any other, every block takes at least as long as the handshake did and 20 ms, and its time is no sample for cached blocks.

| Among 300 servers, just after a courier's start | Trained spy | The single score furthest from 0.5 |
|---|---|---|
| 0.8 (± 0.08) | 0.63 | 0.39 |
| Padding alone, with warm holders asked first (± 0.02) | **0.73** | 0.73 |
| And the least time, as 5/4 of the handshake (± 0.04) | 0.46 | 0.47 |
| **And as the handshake and 20 ms** (± 0.04) | 0.48 | 0.54 |

Padding alone made it worse, probably since a cached block on a cold connection then drew a warm one's time. The third row made a cold read in a raid 20 ms too slow for its test.

**Cost.** A block on a cold connection that was used in the last minute takes a round trip more.

**Left.** A kept connection has no padding if its holder was busy or runs 0.8. No game has that case.

**Test.** The setting "one circuit, slow start" of `privacy::cache::reply_times_over_many_trials`, which is run by hand.
