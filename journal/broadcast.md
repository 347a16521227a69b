# Broadcast the headlines, with an index that holders sign

**Problem.** Ten feeds' titles took 145 s by default, since each needed a lookup on a circuit of its own. The checklists that every start asked for dated it to 2 s (B111).
The reads that followed each start showed holders a follow. And five lying couriers could hide an entry for 40 minutes, or have a feed called not found (K51).

**Decision.** Guards send every link all feeds' heads, newest first, in place of padding. With them goes an index of five bytes a feed, which nine holders sign each minute.
The news errand, the checklists and the audit are gone. [feeds.md](../docs/reference/feeds.md#the-broadcast) has the formats.

## Showing that nothing was left out

Only the last was built. The others' figures are calculated for 50,000 feeds and 20,000 posts a day.

| Option | Finding |
|---|---|
| Compare the three guards | A warm link carries 200 B/s, so it takes hours |
| A hash chain over the last 12 hours | It says nothing to a reader who was away for longer, and misses a notice that arrives with an old edition |
| Holders sign one root | A quarter of the posts spread after their edition, so holders differ about a tenth of the time. One poster could make that always |
| Each holder's own salted checklist | 100 KB for each signer, and nothing can be sent as a change |
| Stewards sign it | They would need every notice, and a majority of them would have to be up |
| **One index, and each signer's differences** | 250 KB once, and about 1 KB a minute. Signers need not agree: each feed is judged by their majority |

The index is the checklist again, without the salt. A guard would have chosen that. So anyone could make a feed with the row of another's old state in about 2²⁵ tries, and a thief a post with the row of the closing.
Longer rows for all would take 400 KB or more. Feeds that start alike, 0.3% of them, and closed ones get a long row instead.

The guard sends the rows that most of the panel have, and not its own. With its own, one holder with a pass could give it 33 notices that no other has, and no seal would fit.
One panel for all guards would stop a guard from choosing its id for one chosen hour, but flooding nine known holders would then make every reader look up every feed.

## Getting notices to guards

Making guards keepers in `spread` would show them notices before their editions, and send each notice to each eleven times. So a guard pulls, with `spread`'s paging, from one holder a second.
An idle call carries 16 bytes. At the target, a holder gets one every 2 s, and a guard talks to nine holders.

## What is sent

A brief takes about 380 bytes, where its notice takes 630 to 760. Of those, 133 are the story's key and 96 the feed's key and signature. Leaving out the key would make opening a story need a lookup,
and leaving out the signature would let a guard and a panel forge titles. A brief has no lineage, so it cannot show a merge. The poster marks its headlines as not whole instead.
A share of the stream for each pass was dropped: all reporters' passes have one key.

## Reads after a start

Stories and pages of kept feeds wait for a random time in the first ten minutes. That costs a reader who was away for over 12 hours the older of the new titles for five minutes on average, and the feed says so.
A lookup is seen by one courier and not by holders, so it waits only a fifth as long. Following by hand stays prompt. No game has measured how many visits this hides.

## Measured

One run of `bench --mode visits --servers 15 --clients 60 --feeds 20 --other-feeds 50000 --stay 10s` with 80 ms round trips and one raid. It was a debug build on 32 cores at a load of 120, where a megabyte took 48 s from the launch, so these are upper bounds.

| From the launch | Samples | Median | Worst | Mark |
|---|---|---|---|---|
| Titles of 10 feeds | 19 | 1.3 s | 2.7 s | 5 s |
| New titles of 10 kept feeds | 13 | 0.9 s | 2.0 s | 5 s, for 200 |
| The last 12 hours' titles | 16 | 8.2 s | 17.7 s | 5 s |
| A quiet feed's | 12 | 10.0 s | 35.1 s | 15 s |

A second run had 12 servers and 20 clients, at a load of 85. Its medians were 0.6, 0.4, 5.5 and 5.7 s, and its worst 2.0, 0.4, 5.6 and 6.6 s, from 5, 4, 2 and 9 samples.
So the oldest title of the 12 hours may have come by the lookup at 5 s, and not by the broadcast. A run with 200 kept feeds did not end within 15 minutes, and the cause was not found.

A guard with 50,000 feeds took 190 MB in all, and a holder 170 MB. In the simulator, 30 feeds' news among 100 kept ones comes within 5 s on `reader`, `desk` and `pocket`, with no lookup.

## Wrong guesses

- I expected less code. The proof, its tests and the guard's side take more than the checklists and the audit did.
- I expected the padding of a steady link to be enough. It is 600 B/s, shared with the roster's recap, so the largest index takes up to half an hour, by calculation, and the visit's has expired by then (B620).
  I tried 150 bytes more in `reader`'s downward batch, and none between relays. Several tests of capacity failed in that run, and I took it out without finding out why. It is the next thing to try.

## Other bugs

- **B552.** A closing now leads to eight branches, which is all that a look returns. A free closing may be four shares longer for that.
- **B553.** A feed is "checking" until its newest 200 titles have come, or their page fails.
- **B557.** Corrections were kept by number, and are now kept by entry.
- **K50** stays. It refuses posts with an error, and loses or hides no entry.
