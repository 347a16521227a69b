# K51: three lying couriers hid an entry for up to nine hours

**Found by** reading the code. Three is a poor number: if a tenth of the servers lie and all are couriers, they are a reader's next three once in 37 starts.

**Cause.** Lookups, checklists and news each stopped at three circuits, though short-lived circuits go round five couriers. Reading found two more ways, which need only one liar:

- The three lookups could all go to one courier, since only the circuit had to differ.
- The first courier could send an old checklist, and then repeat the old notice as news. Any news of a feed voided the checklists for it, so the honest ones that followed started no lookup.

**Fix.** All three ask all five couriers, and lookups count couriers. Only a notice that is genuine and new voids the checklists for a followed feed, and that feed is then looked up.

**What is left.** If all five lie, the client has nobody else to ask. Four can hide an entry from a reader who comes back, if the three lookups miss the fifth:
one dissenting checklist gets only three lookups, because five would hand every follow to any single liar.

**Turned down.** Asking for checklists all the time would bound the delay, but let two couriers provoke a lookup of every follow at any moment.

**Cost.** Five checklists at a start in place of three, at 2 bytes a feed. Slow lanes and `desk` ask for 160 s of news in place of 80. A feed that the checklists cannot vouch for is shown to five couriers in place of three.

**Tests.** `feeds::hiding`.

## Why the rest stays

Five lying couriers are all that a client can reach, and could as well refuse every read. Only other paths help, and a client that left its paths on a courier's word could be steered (R9).

With four, the one honest checklist looks exactly like one liar's among four honest ones. The client finds the entry only if it looks the feed up at that courier, which is just what shows a lone liar the follow. Both happen three times in five, and one cannot rise without the other.
The way out is a comparison that does not depend on follows: checklists under a common salt, and a fetch of every notice on which they differ. That is a new errand, and was not built.

**Test.** `feeds::hiding::known_bug_k51_…`.
