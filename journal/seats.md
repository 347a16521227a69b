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
a hash of the stripe under a key that is not kept, so it dates no stripe. The price: someone with a witness's disk and an older copy of a wallet can test which stripes those tokens paid for.
A spying witness could always do that. Leaving the stripe's hash out would make every resumed upload pay again after one witness restarts.

## What is not proved

The rule for the last seats is a vote, and not consensus. It relies on rosters that differ only briefly. Whatever it picks, a server also copies from every seat that answers.
One liar can add 1,024 false entries to a group at each change of seats.

## Checks

`cargo test -p shelf-sim --test passes seats -- --include-ignored`. After three waves of 4 in 40 holders, all 1,024 groups have 12 ready witnesses. An empty disk catches up on 530,000 tokens.
