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

## Refused with a reservation

The crowd tests passed only by their seeds. In the traces, a publish with a reservation found the holders full and gave up, after smaller ones had been refused for its sake.
The losers' copies had outlived their `Abandon`, which skipped the fallbacks and overtook stores on their way. It now goes to the fallbacks too, and is repeated
once for those stores. On `desk`, refusals came just after the 10 s limit, so a waiting publish no longer pauses, and counts from its first request.

| Test | Failures in 13 seeds before | After |
|---|---|---|
| Four crowds of mixed sizes | 9 | 5 |
| Twenty reporters | 4 | 1 |
| Asking for the last room | 0 | 1, not traced |

Of the five, three refuse a file that would have taken the room to 98% or more, one is a refusal after 10.7 s, and one refuses 1 stack with 7 free.
The twenty's failure is a refusal after 14.5 s. Waiting 1.4 s longer for losers, and abandoning after every contested seal, did not help in five seeds.

The first guess, that waiters gave up while sealed room was counted twice, was wrong. One trace showed 17 stripes reserved of 16. The likely cause is
that the second keeper grants what the first has refused, while the first grants the same room to another. That is not fixed.

## What is left

A stripe's name links the circuits that pick, read, store and seal it, as a fetch's reads do. A seal shows in the room where under 32 GiB is free.

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### When room is short

The compressed size is what counts. The client compresses up to 64 MiB ahead to learn it, and `publish` samples a larger file for a lower bound. A pipe asks for more as it grows.

| Event | What happens |
|---|---|
| The publish cannot fit | It is refused within seconds: "the network is full" |
| It fits, but others asked first | It pauses, and is refused if none gives room back within seconds. What it has paid for counts if it is resumed |
| It fails or is cancelled | Its uploads stay for resuming, and are the first to give way when room is needed |
| The client is killed | Its uploads may give way after 30 s. Those that it had begun to seal stay for good |
| Some of its uploads gave way | A file is read again, and only what is gone is uploaded, up to twice. A pipe fails |

Couriers that say "full" are believed only if the holders' signatures bear them out. Otherwise the publish tries for 60 s more.

First come, first served can leave a gap that none of the refused files fits. Reliability has the figures.

### Room

For `Measure`, the courier asks the 48 holders whose ids have the lowest BLAKE3 hash, keyed with `derive_key("lanternshelf 4 spare slots", nonce)`. The client needs
signatures from over half of them, and scales their slots to the whole ring, less a margin for uneven disks. With 32 GiB or more usable, the answer is empty.

The room is **contested** while uploads take an eighth of it. Until then answers show no uploads, and `Room` says `Plenty`. After that, publishes take turns with `Room`,
each on its long-lived circuit alone. The first two holders of ring position 0 hand out **promises**, first come first
served. Either may grant one, so one liar stops nothing. A promise lasts 10 s unless it is renewed with a higher serial. A publish that is refused more
room loses all that it had, so that another can finish.

### Unsaved copies

An uploaded copy is **unsaved** until the holder signs a sealed receipt or a proof for it. Until then it is not offered, repair does not see it, and it gives way when its room is
needed (R17). Abandoned copies go first, and then those longest unused. A copy is safe from other publishes for 30 s after its last `Put` or `Has`, or for a shorter grace period.

The marks are in memory only, for at most 524,288 blocks. So no disk shows them (R14), and a restart makes every copy permanent.

A saved copy is offered from the next **release**: a multiple of half the grace period since 1970, and of at most 150 s. So the moment does not follow the upload.
Only a holder with hardly any older blocks offers it sooner. From then on the first courier of column 0 counts the stripe as **fresh**, until another file is sealed with it.
An `Offer` gives fresh stripes first, and keeps each from other publishers for up to 30 s.
