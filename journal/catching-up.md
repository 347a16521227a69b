# Catching up: checklists, and slices that outlive a circuit

**Problem.** A returning reader looked up every kept feed, one to a circuit. For 100 feeds that took over six minutes, and showed couriers every follow, quiet ones included.
The target is every new title within 30 s, when 30 of them have news among 20,000 that do.

**Method.** `crates/sim/tests/sim/feeds/visits.rs`: 18 servers, round trips of 80 ms, two stories of 4 to 60 KB for each feed with news, and one run for each figure. The 20,000 other
feeds are added to the couriers' answers, and are not on the boards. Times count from the client's start, with the passphrase given at once.

## Which feeds have news

- *Notices since a coarse date* (`5c777ad`, removed in `31f6246`). The client needs no lookup at all.
- *Checklists.* A salted number for the current notice of every feed. The client looks up only the feeds whose notice is missing.

| Way, both with feed circuits of 5 s | Bytes from each of three couriers | Titles on `reader` | `desk` | `pocket` |
|---|---|---|---|---|
| Notices | 5.8 MB | 16.6 s | 130 s | Over 900 s |
| **Checklists** | 40 KB | 15.6 s | 15.7 s | 58 s |

We expected notices to win on `reader`, since they save a round trip for each feed. They did not: the wait there is for circuits, one for each feed with news. `desk` was slow with notices
because they went over its thin feed circuits. Its steady circuit would be quicker, but would be marked as a newcomer's. Notices also need a date, which couriers see, and must stay in memory until the passphrase.

The first plan was four bytes a feed. Sorted numbers sent as differences take two, and let an outdated notice pass once in 4,096 times. Each courier has its own salt, so a second checklist catches that.

A courier makes its checklists at most every 20 s, whatever the number of starts. For 50,000 feeds they are 100 KB, and took 124 ms in a test build on a loaded machine.
An always-on reader asks once. We kept its lookups every six hours, since repeating the checklists would have added to its cost.

**A hole that a late passphrase opens.** Checklists are from the start, but news that comes before the passphrase is for feeds that the client does not know of yet. So it remembers the id of every feed that has had news since.

## The timetable

| Feed circuits last | The first one ends at | 30 of 100 feeds: titles | A new home's ten feeds: titles, stories |
|---|---|---|---|
| 5 s | 5 s | 15.6 s | 2.8 s, 8.7 s |
| 5 s | 2.5 s | 13.1 s | 2.7 s, 8.9 s |
| **4 s** | **2 s** | 11.2 s | 2.5 s, 10.0 s |
| 3.5 s | 2.1 s | 10.3 s | 2.8 s, 9.8 s |

Four seconds is the longest life that met the aim of 12 s. With round trips of 300 ms it gains less: titles take 18 s against 20 s, and a new home's stories 23 s against 22 s.
The aim of 8 s for a new home's stories is missed in every row. Smaller slices, joining a feed sooner, and giving an ending circuit less did not move the mean of nine runs below 9.0 s.

## Slices

Fetching ahead used an ordinary fetch, which keeps only whole pieces of 32 KiB. That is half of what a feed circuit carries in its life, and two circuits could not share a fetch.
Now a download is a list of missing pieces and unasked slices, from which any of the feed's circuits takes. A story of 2 MB takes 14 s where one circuit would need 122 s, and under a tenth of it is asked for twice.

**What failed.** At first every spoiled piece counted against the file, as it had before. With one liar among six couriers, that story took 159 s, since the waits kept doubling.
Now a download that has advanced blames the courier and not the file: 20 to 39 s on twelve seeds.
