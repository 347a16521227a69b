# Seats: who votes, and when they know enough

## The problem

0.3 gave a token's group to its 8 best-ranked *admitted* holders, and kept spent tokens in memory. Three faults followed.

- The dead kept their seats for 30 days. After three waves of 8%, with repair finished, 20 to 57 of 1,024 groups had no quorum.
- A witness that had just started answered `Recall` with an empty table, and that counted. So 4 of 8 restarting together could forget a token.
- A witness gave up on a peer with over 524,288 entries, and so never became ready.

The last two were confirmed by reading the code, which was then replaced. Feeds chose their seats among *present* holders, with no handover at all.

## Options

| | Fault |
|---|---|
| Present holders, and ask whoever is there | Cut off the signers for a grace period, and their heirs sign again |
| Stewards number each set of seats | It needs consensus at every outage, and 0.3's lists have no room for the result |
| **Present holders, who copy from a majority of the last seats** | Chosen. A group that loses half its seats at once must stop |

That stop decided the size. These are binomial figures for a tenth of the holders lost at random.

| Seats, and quorum | No quorum during the outage | Stopped until they return | Signatures a holder checks |
|---|---|---|---|
| 8, 5 | 0.50% | 0.50% | 5 |
| **12, 7** | 0.054% | 0.054% | 7 |
| 15, 9 | 0.031% | 0.003% | 9 |

Copying from 4 of 8 would meet every quorum, but two halves could then each start new seats. The best 8 are among the best 12, so 0.3's tables carry over.

## Wrong turns on paper

- With one stage, the first server to finish names the new seats, and the rest then need a majority of those, who are still empty. Hence *informed* before *ready*.
- Believing the newest history lets one liar stop all its groups. The most named one is believed.
- Every server searched 96 holders for each new group, which joins most pairs of a large fleet at the first grant. Now only a server that came later does.
- Without the seats' id in the signature, votes from before and after a change add up to two quorums.

## The disk

`rationed-passes.md` kept tokens off the disk so that they could not date its stripes. But memory cannot outlast a blackout. An entry holds a token's hash, its period and
a hash of the stripe under a key that is not kept, so it dates no stripe. Leaving the stripe's hash out would make every resumed upload pay again after one witness restarts.

The price seemed to be that a witness's disk and an older copy of a wallet show which stripes those tokens paid for. It was higher: no disk was needed. Witnesses sign again
for the right name and refuse any other, so the copy could test a published file through any courier, as in 0.3. A token now stamps the name with a salt, which is drawn at
its first offer and erased with it. A salt that the courier chose would have needed no new payment, but a lying courier could then have spoiled every token that it saw.

A copy can still ask *whether* its tokens are spent, and so time the publishes. It cannot be told from a restored home, which needs that answer. Answers that lag
by a day would blur the time, but a home restored on the same day would then spend its good tokens on a file that it cannot finish.

## One liar

A server that caught up took up to 1,024 more entries a group from one seat than the next had, and again in every round. With 8 holders, one that made up 6,000 tokens
filled the other seven's files, and 1 of 8 witnesses signed. Dropping what only one names would let a token pay twice when its other signers are away. So such
an entry counts, but stays in bounded memory and is not passed on until a second operator names it. Now 8 of 8 sign.

## A large fleet

At 1,000 servers, each drop or return of a tenth filled the machines for 15 to 25 s. With 667 holders, two seats seldom share a second group, so nearly every call of a handover needs a
new TLS connection. On 300 real servers a raid cost 70 s of CPU once a pass had been granted, and 22 s before.

Groups now begin in batches, two seconds apart, and a token's own group begins when its `Spend` arrives. In the simulator, at 1,000 servers:

| | Pairs that talk | Most new pairs in a second | Calls |
|---|---|---|---|
| The first grant, all at once | 116,740 | 116,740 | 328,355 |
| In batches | 116,740 | 5,232 | 268,460 |
| A tenth lost, all at once | 87,066 | 74,286 | 213,027 |
| In batches | 87,066 | 4,326 | 200,576 |

So the work is spread, and hardly smaller. At 300 servers it grew, to 100 s of CPU on a busier machine, since batches share fewer calls. A first try woke a group whenever a seat asked
about it, and kept the pause of 100 ms; a first grant then cost 75 s against 28.

Asking only eight seats would save a third of the pairs, but leave fewer honest signers among the sources. Starting a group only at its first token would save nothing in a network that is in use,
and a group that had lost half of its first seats by then could never start.

## What is not proved

The rule for the last seats is a vote, and not consensus. It relies on rosters that differ only briefly. Whatever it picks, a server also copies from every seat that answers.
Two liars in one group can still fill its other witnesses' files.

## Checks

`cargo test -p shelf-sim passes::seats -- --include-ignored`. After three waves of 4 in 40 holders, all 1,024 groups have 12 ready witnesses. An empty disk catches up on 530,000 tokens.
