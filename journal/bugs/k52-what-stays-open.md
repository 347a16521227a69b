# K52, K14, K18 and K41: why they stay open

Each whole fix that was thought through breaks another rule.

| Bug | Fix | Why not |
|---|---|---|
| K52: one pass flushes the depots | A share for each pass | All reporters sign permits with one key, so that no parcel names its sender |
| | A share for each courier | An altered client can use them all |
| | Refuse new parcels when full | One flood then shuts out every upload for three hours |
| | A token with each parcel | It links the parcels of a load, and so their circuits (R20) |
| K14: both couriers refuse a `pocket` fetch | Leave them at once | A key to a missing file gets the same refusals, so a file could make the guard see circuits change (R7) |
| | Leave those whose refusal makes no sense | That passes the test, but a liar would say "not found" |
| K41: a resumed stack's randomizer is gone | Use the old token for the new stripe | Witnesses have signed it for the old name. Nobody can prove that stripe gone, so one token would store two (R22) |
| K18: a token's witnesses are silent | Keep it for another stripe | Some may have signed for this one, and whoever saw both offers could link two publishes |

## K52: what was done later

Only `reader` and `pocket` ship parcels, but couriers took them from any lane. They now refuse the others (`slow_lanes::a_fast_lane_cannot_flood_the_depots`, which fails without that). It costs honest clients nothing.

By calculation a `reader` link can send about ten tiny parcels a second. Flushing 1,000 middles within the eight minutes of one upload takes 340,000 parcels, so about 70 links, where one fast link was enough.
One `reader` link can still flush six middles in about four minutes. So the bug stays open, with its test.

## K14: a shorter turn on `pocket` was tried

A client may not react to refusals, so only the timer can bring a third courier. We gave `pocket`'s short-lived circuit 40 to 45 s, in place of 90 to 124 s. The known-bug test then got its file, and about a hundred other simulator tests that use the lane passed.
But handshakes then take most of the room that roster updates travel in, and news travels with those. On 60 servers, with 29 changes:

| | Now | Shorter turn |
|---|---|---|
| A change reaches the client: median, worst | 33 s, 93 s | 65 s, 133 s |
| Publishing 200 KB | 696 s | 784 s |
| Fetching 2 MB | 489 s | 490 s |

A follower is promised a post within 60 s and one turn, which would be 105 s. So it was undone: it mends a case that needs two liars by breaking that promise with no fault at all.
It would need a wider `pocket` batch, which is a new lane.

## K52: depots count bytes

A depot counted parcels, so a tiny one pushed out as much as a full one. It now counts their memory. By calculation a `reader` link's flood falls from 43 KB to 2.6 KB of that a second.
Flushing within the eight minutes of an upload then takes about eight links on six middles, and 1,200 on 1,000. `tiny_parcels_take_only_their_own_room` is the old expected failure, which now passes.
The bug stays open, for the reasons above, and its test floods with full parcels.

## K14: no reaction can be safe

Two couriers that say "not found" of a saved file send the same bytes as two honest ones that are asked for a missing file. Leaving them within 60 s in the first case means leaving them in the second.
Anyone who hands a reader a dead key could then make its middle see a tail end early (R7, ANON). So only the timer may bring a third courier, and a timer that is quick enough broke FEED5 above.

**Checked by another model.** That rules out any reaction to a refusal, but not every fix. A wider `pocket` batch with the shorter turn would bring a third courier in time, and keep FEED5. It is a new lane, and was not built.
So K14 is tried and failed, and not shown to be impossible. Three liars in a row would still defeat it.
