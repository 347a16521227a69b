# K50: one pass can use up the room for feeds (open)

Found by reading the code. The designs below were worked through on paper; none was built.

**Room cannot be freed.** A notice is encrypted, so junk looks like any feed. Dropping an open feed's notice loses its entries (R18), and a retired pass's are promised to stay.
Dropping a closing, even one that stands by no entry, lets a thief open the feed again: that is just the closing of an owner whose secret was stolen.

**A share for each pass does not hold.** The only record of who opened a feed is the stamp on its newest notice.

- A closing needs no pass, so any key can stamp it. Opening feeds and closing them moves their bytes out of the pass's share.
- A claim makes a feed known with a record of 35 bytes. Its free closing is several times as large, and may use the room that is kept for known feeds.
- A known feed can grow to eleven shares.
- All reporters' passes share one key, so one of them would use up the share of all.

Refusing any of the first three takes away the owner's right to close a feed, or to go on posting.

**What would work** is a format in which the opener's stamp stays with the feed, and a claim books a whole share. Holders of 0.4 would drop that stamp as they pass a notice on, so it needs a switch-over.

**Test.** `feeds::limits::known_bug_k50_…`.

## A reserve

The argument above is about stamps on the board, which a closing replaces. An acceptor can instead count the feeds that each pass *opens*. Past 80% of its room it now takes new feeds up to 88%, and each pass gets an eighth of that reserve.
So a pass that has run wild leaves room for the others, and no notice is dropped. Nothing changes on the disk or the wire, and holders of 0.4 take such feeds from others up to 90%.

**What is left.** The first 80% is still not freed. The count is in memory, so a pass that is not retired gets another part whenever most acceptors have restarted. A pass can also fill the reserve on purpose, by growing its feeds to eleven shares.

**Tests.** `feeds::limits::one_pass_cannot_take_the_room_for_feeds_for_good`, and `known_bug_k50_…` beside it for the rest.

## Feeds that grow: tried and undone

A pass is stopped at 70% of the room, but its feeds can still grow. In the simulator, one that opened up to 320 short feeds and closed each with a long pointer left no room for any other.

| A feed counts against its pass as | That flood | Usual feeds of one pass |
|---|---|---|
| **Its present size** | Takes all the room | 249 |
| The 2,100 bytes that it can reach unpaid | Leaves room | 77 |

All reporters' passes count as one, so the second would turn a network's 50,000 feeds into about 15,000. The two halves of FEED18 cannot both hold against a pass that sets out to do this, while a closing is free and stands by every branch (FEED9).

**Test.** `feeds::limits::known_bug_k50_feeds_that_grow_…`.
