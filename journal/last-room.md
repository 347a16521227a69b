# Sharing the last room without showing who wants it

In 0.3 every publish sent one ticket to every courier every 3.3 s: 305 errands to six couriers for 1 MB. With under 2 GiB free, anyone with a pass
could ask for all the room, and so block publishes or see them start. Two couriers that both said "full" were believed (seeds 1002966 and 1006988).

A quick refusal depends on what others have asked for, so whoever imitates a publish learns something. The choice is what that costs them.

| Option | Verdict |
|---|---|
| No promises: uploads compete, and losers give up | Not built. By calculation, 20 `desk` reporters with 2 MB fill the room after 9 s, so refusals miss the 10 s limit. Long publishes would evict each other (R17) |
| A token for each promise | Not built. A slow lane cannot renew in time, and with free renewals one token blocks everyone |
| **Promises only once paid uploads take an eighth of the room** | Chosen. Until then answers show no uploads, and no ticket is sent. The ticket keeps to one circuit |

Holders now sign their room for a nonce that also chooses the sample, so "full" can be checked.

The price is that a refused publish has often paid for a stripe, which counts if it is resumed.

## What failed

Ten simulated crowds of 36 `newsroom` reporters shared 24 MB. Each had to fill nine tenths, or leave too little for any refused file.

| Step | Crowds that passed |
|---|---|
| The threshold alone: everyone filled the room before looking again | 3 |
| Look again after each small share of the room, and before an early seal | 6 |
| Wait for finished publishes to give their promises back | 8 |
| Abandon the copies that a refused store or a late seal leaves on fallbacks | 9 |

The tenth gave up just before another's surplus was abandoned, so a young publish now waits for that.

## What is left

A stripe's name links the circuits that pick, read, store and seal it, as a fetch's reads do. A seal shows in the room where under 32 GiB is free.
