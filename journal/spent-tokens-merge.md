# Spent tokens merge by union

**Problem.** A group's seats handed their table over by quorum: a new seat copied from most of the last seats, and waited for a quorum of the new ones.
A group that lost half of its seats stopped (K44). One whose witnesses all retired forgot its tokens (B401). Notices had a second mechanism for the same job.

A holder with no history also searched for earlier seats among 96 holders and 96 guards for each of its groups, and every change of the roster made it rank all holders for all 1,024 groups.
Both are from reading the code. The 1,205 sockets of a start among 3,000 servers turned out to be repair's first sweep, and not this.

**Decision.** `server/src/spread` pushes, compares and hands over any set that only merges. Notices and spent tokens both use it. A group's 24 keepers have its tokens before they need them, so a change of seats needs no step at all.

## Whom a starting keeper compares with

| Option | Finding |
|---|---|
| Any three operators | Not enough, by reasoning: after six of seven signers lose their disks, three peers often know nothing |
| All 23 keepers | Two to three times the peers of the choice below, by arithmetic |
| **The seats among themselves, the others with three** | The token stays spent when one signer keeps its disk |

| A holder's start | Among 1,000 servers | Among 3,000 |
|---|---|---|
| Peers, one call each | 200 | 98 |
| Ranking all groups once | 2.0 ms | 2.3 ms |

Those come from `spread::circles::tests`, which runs the real choice of partners. A simulated fleet of 1,000 made 206 calls to 206 peers in a holder's first minute.
A simulated fleet of 3,000 passed 17 GB, and was stopped before it gave a figure.
Ranking barely grows, because a holder leaves a group as soon as it has seen 24 better ones. In a large fleet it ranks at most every 3 s.

## What went wrong on the way

**Pushing let one server burn any token.** One operator's word must stop a token, or a single surviving signer would not count. In 0.5 such word came only during a hand-over.
With pushes, a courier could hold a payment back, and tell the witnesses that its token had paid for something else.

| Option | Why not |
|---|---|
| Entries that carry the token's own signature | Over three times the size, and the entries of 0.4 and 0.5 have none |
| Four operators' word | Loses a token that only one signer still knows |
| Ignore word for a grace period, by a bounded list of new tokens | Built first. The same server could flood the list, and so end the period |
| **The same, with the time kept beside the word** | A flood now drops the word along with its time |

The period also ends with any change of the roster, since the signers may then have lost their seats. What is left: after it, one server can spoil the repeat of a payment that it has seen.

**A retiring server that stops signing** would stop every token among three operators. So it signs on, hands over once, and pushes later entries as usual.
Heirs that are retiring themselves say so, and the hand-over goes further down the ranking. A test retires all 24 keepers at once.

## B235

A witness that cannot write signs nothing, and no other server waits for its disk. That blocked tokens only among three operators, where all three seats had to sign. They now have deputies, as feeds had.
Two operators, or three of whom two have one holder each, still need every seat: with fewer, one liar could sign for two stripes.

## Cost

While everyone who knows a token is away, it can pay again. 0.5 stopped such a group, which is K44: a group cannot tell holders that will return from those that will not.
Twenty-four holders see when a token is spent, where twelve did. Each token takes up to 120 more calls, fewer when tokens travel together.
