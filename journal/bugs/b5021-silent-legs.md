# B5021: a silent leg kept bandwidth that was taken back

**Found by** a model tester's review of 0.8. A guard of 4 MB/s sent up to 9.5, while its books said 1.0.

**Cause.** Revoking a grant only set a flag. Ushers, middles and couriers read it when a frame came up the circuit, so a peer that sent none kept its padding, and the room was lent again.

**Fix.** A grant ends what it pays for (`Grant::pays_for`, `relay/revocation.rs`): ushers and middles no longer poll. A courier asks as each cell is due, and a client's link on each tick, so neither waits for its peer.
The grant of a warm link, which nobody asked about, now ends it too.

**Cost.** None. A link between relays still pads on for up to a second, so that one circuit's end does not show.

**Test.** `visits::greedy_legs::b5021_…`, for an usher and a middle. The courier's case needs a dishonest middle, and has no test.
