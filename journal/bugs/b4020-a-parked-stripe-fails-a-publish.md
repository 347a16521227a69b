# B4020: on a far network, a parked stripe fails the publish (open)

**Found by** `seeds replay 20800100104` on 8356e046. A courier and two friends among 30 servers park one stripe of each upload, and links have delays of 20 to 120 ms. Three publishes of three failed after about 70 s, with "too few servers gave receipts". No key was given, and nothing was lost.

**Cause.** The liar's own seal is never seconded, as [intended](../second-seals.md), so the client asks an honest courier. That one offers each parked block to one holder after another. Each asks the network, hears the friends deny the block, and refuses.
Only after it has reached the friends can the courier offer the block again with their receipts. Here its 8 s were always over before that, and each try begins anew.

The client hears "unreachable", which says nothing about the stripe. It uploads again only after "not found", so it gives up.

**Tried, and not kept.** `Sealer::keep_trying` also calls `note_missed` when the courier that stored a stripe brings receipts with over eight moved columns, and cannot have them seconded.
The stripe then goes up again through another courier. On this seed all three publishes got keys, in 80 to 85 s, and the files outlasted the gang.

No other test was run on it. By reading, it changes honest failures too: in an outage, or with little room, a publish could upload three times, and then name the wrong reason. That needs the tests of `room` and `transfer::publish`.

**Next to try.** The same rule, for "unreachable" alone. Or shorten the honest seal, by asking all candidates for their receipts at once when a rightful holder refuses a block.

**Tests.** None but the seed, which replays only on that commit.
