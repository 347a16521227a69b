# Feeds are notices that merge

**Problem.** A post was safe only while quorums of holders overlapped, and holders come, go and lose their disks. Version 0.5 had 974 lines to find out who the last quorum had been ([keepers](keepers.md)), and six tests still showed a confirmed post erased or at risk: B346, B252, B348, B461, B341 and B210.
The same machinery stopped posts when it could not be sure: B250, B265, B266 and B342. [Posting](posting.md) has the Paxos that this replaces.

**Decision.** A notice names the notices that it includes. Holders keep every head and pin what they sign for, and the next post merges what it finds. Quorums remain, but only to keep numbers unique.

## The rule

A toy model ran five rules 1,000 times each, with posters that read one holder, replays and rolled-back disks.

| Rule | Runs that lost an entry | Most notices held |
|---|---|---|
| Newest wins | 999 | 1 |
| Name only the parents | 0 | 15, with no bound |
| A window of ancestors, and a cap on heads | 918 | 2 |
| The same, with pins that go once named | 111 | 4 |
| The same, with pins that pass on | 0 | 4 |

Version vectors were turned down because they show which machine posted. The model is now a unit test of the real rule, in `notices::holding`.

Eleven bugs were planted, such as "newest wins", dropped pins and signing for what is only in memory. Each failed the tests that are about it.

## What the model hid

- **The floor needs the ancestors' rounds,** and a name is four bytes. A round beside each name would put the times of a feed's last posts on every disk. So names come in two generations of 16, with one round for the older. That is 16 to 32 names and about 100 bytes, where 64 names took 256.
- **Rounds must follow the clock.** With a counter, a post by someone who knew nothing of a long feed would start below its floor, and be hidden. A round is at least the edition.
- **A disk gives back every record that it ever dropped.** An old pin that no notice names any more would be pinned again at each start, and four of those stop a holder from signing. Each feed has an index record, and the highest whole one counts.
- **Editions.** A head that waits for its edition must not drop the one that is shown. Holders keep the heads as of now, of the next edition, and of all time.
- **A closing needs no pass,** so its stamp vouches for nothing. Stamps are now on the feed, and a closing inherits one.

## Numbers

The first plan gave each entry a number of its own and a random id. Neither was needed. A merging page repeats the longest branch and links to the others, so numbers stay consecutive. An entry's id was only a hash of its title and key, and went.

That id could not have marked a moved entry either: a correction that is posted again has the same one. So a moved entry says `moved_from`.

A seat takes only a notice that it would sign for. Taking every notice would make a fork of each poster that has lost its turn.

**What is left.** A poster that finds its number shared cannot tell whose entry was confirmed, so it always moves its own. Repeating a confirmed post beside an unconfirmed twin therefore changes its number.

Followers cannot tell branches apart by number, so they read each linked page once. That costs a follower who has all the entries about one page in twenty posts, on an idle circuit.

## Closings

| Option | Finding |
|---|---|
| Two rival closings burn the feed | A retry from another machine, or any second closing by 0.3, would disown everything |
| The lowest number wins | A thief closes one entry earlier, with another page |
| Keep the first few that arrive | Holders never agree, and a lying holder fills each newcomer first |
| **Keep all that differ, up to 8** | Chosen. An entry stands if every closing leads to it. Eight could have pushed out the owner's, so they stand by nothing |

A repeat copies the content of the closing that it finds, and seats refuse a rival, so an owner gets a second content only across a split. A thief with a lying holder can now have true entries disowned, where the jury stopped that. It could always withdraw them all.

Followers of a closed feed ignore open notices. Showing those as disowned would let a thief with one holder go on posting.

Pledges kept an unconfirmed closing from taking effect. Two cheap rules keep the old tests' cases: a courier asks its own seat last, and a seat refuses a closing that a later moment has overtaken.
The second failed at first, because a seat that had a notice by a push before its own vote did not note the moment.

## Headlines

The broadcast must bring 10,000 titles in 5 s at 864 KiB/s, which is 442 bytes each. These are calculated from the pinned sizes, for a title of 70 bytes and one post a notice.

| What is sent | Bytes | Time |
|---|---|---|
| The whole notice | 633 | 7.2 s |
| **The statement, with a hash for the pointer and lineage** | 360 | 4.1 s |

Each is signed by itself, so a broadcast can also keep the headlines of a busy feed's earlier notices. One notice has room for about six.

Followers already use them. In the simulator a new home has ten feeds' titles after 2.1 s. At first its stories took 12.3 s, against a limit of 12, because they still waited for each page. `is_whole` lets them go first.

A feed now takes about 765 bytes of a holder's `notices`, twice as much. So that file grows from 52 to 128 MiB, for about 55,000 feeds. An existing store is not shrunk for it, which leaves about 22,000.

## The other rows

- **B348.** A retiring holder has three other operators pin its heads and pins.
- **B461.** An old notice with one operator looks like a made-up one. One operator's word is now enough, up to a budget. Honest holders second what they were told, so the budget is 4,096 divided by the number of holders: a fixed one would be multiplied by that number.
- **B82.** Where operators are fewer than seats, each has two, always. That replaces the deputies.
- **B235.** Dropping a holder whose `notices` fails would repair all its sound blocks, and could take many at once. It now signs that it cannot write, and the quorum of receipts is of the others. One that hangs still counts as a fault.
- **B250.** Feeds no longer count silent holders. A retired one still stays on the roster if the stewards miss its farewell.
- **K50.** Stamps now survive closings, so a pass's room can be counted from the disk. It gets no more once it has four times what is free. Room is still never freed ([why](bugs/k50-room-for-feeds.md)), and forks and headlines are not paid for.
- **K49.** A file of 0.3 has no key to seal a follow to, so `follow` is refused until it is unlocked.
- **B503.** Posting again would let a script's retry undo a correction, so the repeat fails and names the correction.
- **B508.** The disk says which new entries no list has shown. A mark for "opened" would break R21.
- **K51.** Lying couriers can be caught only by a fresh signature from beyond them, so clients audit the checklists at random holders. With one holder, a liar could provoke a lookup of every follow. With two that must both answer, a courier could refuse until a liar is drawn.
  So five are asked, and three must confirm. If 15% of the holders lie, three of five do in 2.7% of audits. The entry is still hidden while all five couriers lie, but the reader is told. At 50,000 feeds it costs a `reader` 1 KB a second (calculated).

## Size

| Lines, without unit tests | 0.5 | Now |
|---|---|---|
| The server | 2,613 | 1,564 |
| The client and kept files | 4,924 | 5,309 |
| Formats, with version 1, and messages | 1,225 | 1,752 |

The server's spreading, 222 lines of the first figure, is now shared with spent tokens.
