# B69: a client told its guard when it was last online

**Found by** the links tester, a model, who read the `Roster` frame from the memory of a guard.

**Cause.** A link began with the versions of the lists that the client held, so that the guard sent only what was new. A version is the time of signing.
Behind a proxy it was rounded to 64, which was meant as 64 signings and is 64 seconds.

| Option | Verdict |
|---|---|
| Round more widely | It would pass the tester's script and still tell |
| Fetch the lists through a circuit | Not built, though it was the first plan. A courier would learn the last visit, which names the client to a watcher of its line. And a client whose paths are all out of date has no circuit |
| Whole lists at every link | 973 kB at full size. A client that left a minute ago would be deaf to news for half an hour on `reader` |
| **Say nothing, and have the guard send everyone updates that reach ever further back** | Chosen |

**Fix.** The client sends empty versions. The guard sends news as before, and beside it a *recap*: for each list, updates with room for 128 bytes of changes, then three times as much, and so on up to the whole list.
The steps follow from the list alone, with no clock. They are encoded once and shared by all links, and fill only what would be padding, so no cell or handshake waits for them.
When a step ends, the news that overtook it is sent again, since a client that needed the step could not use that.

**The same leak, a second way.** A bad update used to end the link, and an update was only checked if it was newer than the client's list and applied to it. So a guard could have found the version by halving, with forged updates.
No update ends a link now, and none is checked on the paced thread, where the time that takes would show. A list that has diverged is mended by the next recap, not by a new link.

**Cost.** No bytes: the recap replaces padding. A client that has been away catches up later (`cargo run --release --example roster_figures`, 3,000 servers and five stewards):

| While it was away | Bytes until it has caught up: before | Now |
|---|---|---|
| The lists were renewed | 421 | 420 |
| A tenth of the servers fell silent | 6,451 | 6,870 |
| A month of churn, at 1,000 servers | 108,736 | 188,780 |

That is 7 minutes for 3 on `reader`, by calculation, and about an hour for 24 minutes on `pocket`, where the recap also waits for handshakes. The old roster works meanwhile.
In the worst case it takes about 4.5 times as many, and the test allows five.

A guard from 0.4 takes empty versions for a client with no lists, and sends them whole at each link. At full size that takes half an hour on `reader` and hours on `pocket`, and news waits behind it, so upgrade guards first.

**Left.** Until it has caught up, a client may ask for a middle that has since left. That bounds its last visit by a change among its guard's 16 neighbours. Only waiting for the whole recap before building a circuit would hide it.

**Tests.** `privacy::last_visit`, `roster::tests::recap` and `relay::roster_feed::tests`. The tester's script looks for three versions, finds none, and says so. With its pattern widened to take an empty list too, it still fails on the old program, and passes on the new.

**Behind a 0.4 guard, posts fail too,** as a tester of the links, a model, found: with lists of 1,000 entries the roster took 206 s on `reader`, and a post names seats from the stale one. Naming versions to old guards would let any guard pose as one, so the step stays: upgrade guards first. That tester also wrote a stricter script, which fails before the fix and passes after it.

## Posts wait for the roster

A courier whose acceptors gave too few votes now says whether the proposal named other seats than its own. The poster then keeps trying for up to an hour, in place of a minute. That also covers a long recap from a new guard, and tells a guard nothing new.

**Cost.** One lying courier can make a post that is failing anyway fail later. The roster itself is as slow as before behind a guard of 0.4.

**Test.** `feeds::outages::a_poster_whose_roster_is_slow_to_come_waits_for_it`.

The slow roster has a test too: `privacy::last_visit::known_bug_b69_…`. It makes a guard send whole lists, as one of 0.4 does, to a `pocket` client among 450 servers.
