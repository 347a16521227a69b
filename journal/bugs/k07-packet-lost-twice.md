# K7: a packet that was lost twice made a client leave a sound guard

**Found by** the history check on eleven machines, where one twin left a guard that the other kept ([leaving-guards](../leaving-guards.md)).

**Cause.** TCP hands over nothing behind a lost packet. One that is lost twice comes 0.6 s late, and the client took that for a frozen guard after 0.2 s.
A longer patience would only move the limit, and add as much to every wait in a raid.

**Fix.** The system can tell the two apart, since a sound guard's later packets are waiting in it. When a batch is overdue, the client asks whether its socket holds any (`SO_MEMINFO`).
If so, the guard gets the longest patience: 2 s, or 2.5 s on `pocket`. We first meant to use TCP's count of packets out of order, but that needs a reading at every batch to compare with.

On real TCP, with one packet dropped for 0.55 s by a firewall rule, the old program left its guard in three runs of three, and the new one in none.

**Cost.** A guard that fails just after a lost packet is left up to 1.8 s later. A hostile guard gains nothing, as it could already raise the patience that far by being late.

**What is left.** A burst that takes every packet of one link, while another link answers, still looks just like a frozen guard. And there is no such sign behind a proxy, or outside Linux.

**Tests.** `guard_changes::a_guard_is_kept_when_one_packet_is_lost_twice_but_not_if_it_never_comes`, and `known_bug_k7_a_guard_is_kept_when_all_its_packets_are_lost_for_a_moment`.

**Found later** by a tester of the fix, a model: it does nothing on `pocket`. TCP resends before the next tick there, so no later packet arrives to show that the guard lives. Ten of ten clients left a sound guard after three losses of one packet.
The simulator has no congestion window, so its `pocket` cases pass and say nothing about this. `known_bug_k7_a_guard_is_kept_when_nothing_shows_behind_…` holds the later packets back, as TCP or a proxy would.

## Bursts, and `pocket`

A burst does not look just like a frozen guard after all: it takes the acknowledgements too. [B843's fix](b843-a-pause-dials-other-guards.md) uses that, and both tests now pass as `guard_changes::k7_…`.
A steady client behind a proxy or outside Linux has no such sign, and stays as it was. The simulator has no such client.
