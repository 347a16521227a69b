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

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### For reporters

```sh
lanternshelf client start --pass reporter.pass   # draws this period's allowance
lanternshelf client allowance                    # what is left, and when it renews
lanternshelf client allowance --refresh          # after the stewards have raised it
```

- A file costs its compressed size, rounded up to 512 KiB. `publish` shows what is left before it asks, and refuses what does not fit.
- An interrupted or refused publish does not pay twice, if you publish the same unchanged file again in the same period. While servers are down it may pay again for part.
- What you do not use does not carry over.
- **Use a pass on one computer.** The allowance is drawn into the client's home. A second home finds it gone until the next period, and so
  does one that you erase. A start with `--no-pass` or another pass keeps it for when you go back.
- The first start, and `--refresh`, can take 40 s. On `reader` the default allowance takes a quarter of an hour to draw, and you can publish meanwhile.
- Start the client some days before you first publish. The stewards see your first draw, and a story that appears a minute later points to you.
- The home shows how much you have published in this period, though not what.

| The client says | Cause | Your allowance |
|---|---|---|
| Too few stewards have answered | A draw was broken off, or a steward was replaced | Is drawn later. A publish waits 90 s for it |
| It would stand out | A steward that is up has not signed it, or the stewards' keys are not confirmed | A server could link what it pays for. So it is spent last, and only if you agree to that warning or add `--stand-out`. Otherwise a publish waits 90 s and is refused. The client tries again within ten minutes |
| A copy of this home has spent some | The home was restored from a backup, or stolen | Is checked before a publish spends any. With no answer for 60 s, the publish is refused |
| The clock is ahead | The date is wrong | Works, by the stewards' clocks |
| It cannot be saved | The home's disk is full | Waits until there is room. Reading works meanwhile |

`client allowance --json` gives the state as `balance`, in tokens of 512 KiB.

### How it works

A **token** pays for one stripe. It is a fresh Ed25519 key that a majority of the stewards have signed blind, so no steward can issue alone, and none
can recognise a token later.

1. **Draw.** The client has every steward sign its whole allowance, needed or not. It does so when it first starts, and then at a random moment in
   the week before each period. About every 12 hours it asks again, which finds a raise. Publishing never causes a draw. Draws use circuits that carry nothing
   else, and are encrypted so that the courier does not learn whose they are. A steward whose signature is missing is asked again within ten minutes.
   The client also asks each steward, naming no pass, which keys it sees (RFC 9576, section 6.2) and which stewards are silent. Nobody can draw from a steward that a majority call silent, so tokens without its signature do not stand out. A key that no majority confirms is shown only if there are too few others.
2. **Pay.** The client signs the stripe's name with a token's key, and sends that with the upload, along with a random majority of the signatures.
   Before a publish of several stripes, it asks the witnesses whether a sample of its tokens is spent. If two couriers say that one is, it asks about all that it needs.
3. **Witness.** The token's hash names a group with 12 seats. Each signs for one stripe name only, and the courier needs 7. Any two
   sets of 7 share two witnesses, so one liar cannot get a token spent twice. Asking again for the same name is free. That needs
   the **salt** that the client drew for the token and erases with it, so an older copy of the home cannot ask what a token paid for.
4. **Store.** Holders check the 7 signatures, and keep none of it. A copy for repair needs no payment, but other operators must hold the stripe.
5. **Erase.** When the key is out, the client overwrites the tokens that it spent.

Picking randomizers, asking for room and sealing spend no token. They take a permit, signed with a key that a steward gives to all reporters for the period.

A witness writes the token to its file `spent` before it signs, and keeps it until the period ends. A witness whose file is full or broken signs nothing.
A token that it copies from others goes into the file once two operators have named it, so that one cannot fill it. Until then it counts, but is kept in memory only.

### Limits

| | |
|---|---|
| A thief with a program of their own | Gets *n* stewards' signatures and needs only a majority on each token. That is 1.5 times the allowance with 3 stewards, 1.67 with 5, and always under 2 |
| Operators who collude | Two in one group can fill the files of its other witnesses. Two or three can spend a token twice, six can spend it 6 times, and seven can pay for anything. A thief can aim tokens at any of the 1,024 groups |
| Witnesses that lose their disks | If all 7 or more who signed lose them at once, or all but one who then leaves, the token can be spent again |
| A seized witness | With an older copy of a reporter's `tokens`, its disk shows how many of them were spent. It shows on what only for those that a 0.3 client spent |
| Witnesses that are down | With a tenth of the holders down, 0.05% of tokens have too few witnesses. The client takes another, and may lose the first. It limits how often, so a wide outage costs few |
| A steward and a courier together | A steward that signs for one reporter only makes that reporter's tokens the only ones with its signature. The others are warned that theirs stand out, and that one is not. Nobody is warned if that steward also hides from the other stewards, whose `steward status` then shows it as down |
| Whoever copies a home | Can ask the witnesses about its tokens, and so learn when the reporter publishes in that period |
| A steward that keeps its own log | Learns when each reporter's client is online: about twice a day, or every few minutes while it withholds its signature, which the reporter sees |
| A courier | Still sees that the stripes on one circuit have one publisher. It may later recognise tokens that a refused publish asked about |
| Stewards down for over a week | Clients may not have drawn the next period's tokens |
| Disks from 0.2 | Their blocks keep the old pass's stamp until they move, which shows that they are older than the upgrade |
