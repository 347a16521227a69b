# B1000: a passing spell of read errors hid a full holder's blocks until it restarted

**Found by** the storage tester, a model. After spells of 90 s on 15 of 20 holders, 9 of 10 fetches failed although every disk was sound.

**Cause.** A slot was unlisted at its first read error, and read again only if its block was sent again, or by a retirement. Nobody sends blocks to a full holder. The errors also counted as damage, which hurried the scrub through the whole store and raised an alarm that advised `server reset`.

**Fix.** "Would not read" is now a state of its own, and one task (`holder/recovery.rs`) ends it. It replaces the retirement's own loop. The scrub waits while the headers cannot be read.

Every other state that a passing fault left behind:

| State | Lasted | Now |
|---|---|---|
| The alarm about damage, during which a holder takes no spare copies | A day | It ends with the last unreadable slot |
| "It loses writes", after read errors in three periods | An hour | Only wrong bytes count |
| "It refuses writes", on a full holder. Only a move could end that, and no move fits, so its reserve was lost to repair | Until a restart | It writes noise to a free slot every 5 s, and reads that back |
| A store that was opened read-only | Until a restart | That write opens it again |
| A spare copy that was not read once, or a search for them at a start | Forgotten | It is kept, and the search waits for the disk |
| Distrust of a peer whose proofs timed out twice | A day | Five minutes, doubling while it goes on. A wrong proof still costs a day |
| `server reset` took unreadable slots for damaged, and needed no `--yes` | For good | It counts them |

**The lead was right too.** A read-back that failed with an error counted as good, for a slot and for a table page. Both now fail the write, so nothing is signed.

**Left.** A page of `notices` or `spent` that cannot be read at a start counts as empty, like a wiped one, and a file that cannot be opened then needs a restart, as its alarm says.

**What failed.** The trial write first ran on guards too, which broke the test of their slower retries. A simulated slow disk never failed an audit, since it is too slow to list its blocks, so that test uses a peer that only withholds proofs.

**Tests.** The five in `repair::passing_faults`, and the story `LooseCables`. Two tests of the store demanded that a write succeed while reads fail. They now demand that it fails, and then all that they did before.
