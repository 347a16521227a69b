# Finding new entries: notices to all, and turns at circuits

**Problem.** A follower must learn of a new entry quickly, and no courier may see two of its feeds together (R20). We built two ways, in `9ad1066`.

- *Notices.* Every client is sent every feed's notice, and fetches only when one of its own has news.
- *Private polling.* Each short-lived circuit looks up one followed feed, in turn.

**Method.** `crates/sim/tests/sim/feeds/crowd.rs`: 40 readers follow 10 of 200 feeds, with one story for each reader every 300 s, and a raid. Both ways saw the same posts.
Times are from edition to ready, less size over half the rate, for 349 deliveries.

| Way | Median, s | 90% | 99% |
|---|---|---|---|
| Polling | 208 | 454 | 781 |
| Notices, the newest story first | 3.9 | 27 | 248 |
| **Notices, fresh news in the order that it is due** | 3.8; 3.2 in a later run | 26; 25 | 50; 65 |

Polling needs ten circuits to ask about ten feeds, and any story that it finds uses up more. It also shows couriers a follow on every circuit. Notices cost each client about
250 bytes a second of padding at the target's 20,000 posts a day, since each is heard from three couriers. Polling was removed in `96396cf`.

**Wrong guess: newest first everywhere.** A 10 KB story takes a whole circuit, because the circuit may then serve no other feed. With the newest always first, an unlucky
story lost turn after turn. Stories that have just been announced now go by when they would have arrived on a free circuit. With a story every 100 s, that cut the 99th
percentile from 392 s to 112 s. A backlog still goes newest first.

**The circuit's lifetime is the real limit.** A client cannot end a circuit when it has work, since its guard would see that.

| Lifetime | A story every 300 s: median / 90% / 99% | Every 100 s |
|---|---|---|
| 25 to 35 s | 3.2 / 25 / 65 | 19 / 42 / 123 |
| **12 to 18 s** | 3.6 / 9.4 / 25 | 4.2 / 19 / 50 |

`reader` now has the shorter one.

**Not built.**

- *Short unsigned hints in place of notices,* at 12 bytes each. A courier could send one circuit a false hint for a rare feed, and watch whether it asks.
- *Notices from the guard,* as the roster comes. One guard could then hide a feed from its clients for months, and guards are to hold nothing.
- *One edition for all feeds.* A follower's feeds would all need a circuit at the same moment. Each feed has its own phase, which hides the time of a post just as well.

## Samples behind the linking scores

Couriers scored 416 circuits while readers caught up, and 1,277 afterwards. Only circuits that served a feed count, and shared rare feeds score most. The stalling guard's score is over 24 feeds.

## The runs behind the feeds page

The table of copies comes from 20,000 rounds of annealing, on each of three random rosters. On a simulated network of 1,000, a new follower read a story of 10 copies within 25 s of the loss of the worst 100 servers, whether those were chosen against the story or against its pages. With 3 copies it was lost.

The waits are for 150 stories of 10 KB to 1 MB in random feeds, on 30 servers, with follows by Zipf's law: 349 pairs of a story and a follower.

**Faults.** On each of 200 seeds, three machines race to post 12 entries among 30 servers. Two couriers hide, replay and alter notices and drop votes, two holders agree to everything and keep
nothing, and the others are killed, lose power or are wiped in turn. Every post succeeded, and no follower saw a forged, lost or reordered entry.

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### Following

Every client asks three couriers for the new notices of *all* feeds, whatever it follows. At each start, and after ten minutes without news, it also asks three couriers for
the checklists, before any passphrase. A feed is looked up by its id only if it is new to the client, if a checklist lacks its notice, and about every six hours.
So a returning reader's quiet feeds need no circuit. Couriers of version 0.3 have no checklists, and among those every feed is looked up.

A short-lived circuit serves one feed (R20), and only where it would otherwise carry padding. A fast start has many such circuits at once, and a feed with much to fetch takes several.
After it, stories arrive at half the lane's rate, and **feeds take turns at one circuit**: about 15 s on `reader`, 105 s on `pocket` and 30 s on the other lanes.
The front page marks nobody, so it uses the circuits that fetches share.

Titles come first. Stories of the last two days follow, and then older ones, each from small to large: under 64 KiB, under 256 KiB, and so on.
Among those of one size, news of the last five minutes goes in the order that it came, and the rest newest first.

Two things are fetched twice on purpose. A story that the reader fetches early is still fetched ahead in full, so that nothing shows that it was opened (R21).
A story that two followed feeds list is fetched for each, since skipping it would show both follows to one courier.

| Limit | Value |
|---|---|
| Feeds that a client follows | 256 |
| Entries kept of each | The newest 1,000 |
| A story that is fetched ahead | What half the lane brings in 30 minutes: 3.7 MB on `pocket`, 29 MB on `reader`, and 32 MiB at most |
| Memory for stories | 128 MiB, or the size of the kept stories if that is more, for the newest. While several feeds are followed, none gets over half |
| A title, a name | 1,000 bytes, 160 bytes |
| Feeds on a network | About 50,000 if holders have 2.2 GB or more, and 2,300 on a test network. Past that, new feeds are refused and known ones go on. A feed keeps the room of its newest notice for good, even when closed |

### Keeping

Follows, entries and stories are in memory. `lanternshelf keep` stores them under a passphrase, and brings them back after a start. `client start --offline` then shows them with no network.

- The newest whole stories go into a file of one size, 128 MiB unless `--size` sets from 0 to 1 GiB. It grows to half of the disk's free room at most.
- The files are written after a follow or an unfollow, at a stop, and on a timer that grows from 10 s to ten minutes. What was opened has no effect on them (R21).
- A crash loses the stories since the last write. On a full disk, stories are deleted to make room for the follows.
- A follow that is made before the passphrase is kept too, unless version 0.3 was the last to write the file.
