# One state for the wallet

In 0.3 the wallet had a few counts and one flag, and each message guessed a cause from them. Tried on real processes, ordinary events lost tokens and blamed the wrong thing.
Only the chosen designs were built; the others were set aside by reasoning, not measurement.

## A restored home

Spent tokens look fresh in a backup. A publish that needed more than was truly left spent the good ones on its first stripes, and then failed.

| Option | Why not, or why |
|---|---|
| Ask the stewards | They cannot know, and a publish must never cause a draw. |
| Spend in a fixed order, so that the spent tokens come first | No new call, but the first good token is still lost, 0.3 spent at random, and two live copies would collide on every token. |
| Look up the whole wallet at each start | One courier would see every token that the reporter will spend. |
| **Look up a sample before a publish, and spend those tokens first** | Chosen. With 512 tokens, a publish of 100 stripes asks about 6, and one of a single stripe about none. |

It costs a round trip, and whoever copies a home can now watch its tokens without spending them. With a tenth of the holders such a thief already saw most of them.

The first version deadlocked in the simulator. Staging stops polling its source while the upload queue is full, and the lookup was waiting there for the wallet's lock, which the uploads needed next. It now has a task of its own.

## A slow lane after a fast one

`desk` drew batches of 128 tokens, which `reader` cannot send within one circuit's life, so a new steward never signed them. Batches of 16 on every lane would have made a large draw up to eight times as many round trips.
Instead a slow lane cuts batches up, and a steward counts by pieces of 16, so a draw whose reply was lost can be repeated on any lane.

## Comparing keys

Adding the keys to a draw's reply, or to the stewards' lists, would have broken 0.3's decoders. The request for a view is a draw of one byte, which 0.3 declines. It names no pass.
Keys count as unconfirmed until a majority agree, because a courier could otherwise win by dropping the request.

The view also has the steward's time. The lists alone cannot tell a clock that is ahead from stewards that have been down since the last period, and in that case the next period's tokens must still work.

Asking again within ten minutes has a price: a steward that withholds its signature sees when that reporter is online. So the others are asked only for their views, which name no pass.

A warning left scripts spending tokens that stood out, so they now need a yes to that question. But one dead steward must not stop all publishing (R4), and a client cannot tell a dead steward from one that refuses it alone.
Stewards' lists would show it only after hours. They already probe each other, so a view says who is silent. Reporters who drew before that steward died still show its signature, so newer tokens are one crowd and older ones another.

## Signing

`aws-lc-rs` wraps no RSA operation without padding, so `signer.rs` calls AWS-LC's `RSA_sign_raw` itself. Its source blinds the input, exponentiates in constant time and verifies the result.
Showing that no caller can time the `rsa` crate would have needed fixed reply times, and an argument about every other way to watch the processor. That crate still makes and parses keys, and blinds tokens; no caller chooses those inputs.
Signing took 0.34 ms on a loaded machine, against 0.3's recorded 2 ms. A test checks that both libraries give the same signatures from a saved key.
