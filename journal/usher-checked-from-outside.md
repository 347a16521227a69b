# Warm guards and lost packets take the usher past its marks

**Problem.** [The usher's game](fourth-hop.md) was written with the defence. Its visitors quit as soon as they had their file, no packet was lost, and warm guards knew only the time of asking.
We added what it left out. Scores are the mean probability for the true reader among 2 million clients, and the crowd is still a model.

**Decision.** The code stays, since neither leak has a small cure. The threat model and the known issues give the new figures.

| Game, in `privacy::collusion` | Mark | Before | Now |
|---|---|---|---|
| A guard and a courier, at launch, on `reader` with 0.1% loss (`losses`, B800) | 2% | 1.0% | **5.4%** |
| The same with 0.5% loss; and on `pocket` | 2% | | **2.1%; 2.7%** |
| The same three, for a pasted key | 2% | 0.06% | 0.1 to 0.2% |
| A spying tenth, if the reader quits early in its visit (`visitors`, B801) | 1.5% | 1.1% | **2.6%** |

## Lost packets (B800)

A loss is a stall that the spies need not cause. The courier's TCP knows of it, and the guard sees a pause and then a bunch.
Our first attack matched each of four losses to the nearest pause, within 12 ms, and scored only 1.4 to 2.5%. Relays' ticks and other links' losses move a pause by tenths of a second.
So the game learns a weight for each lag. Each case has 128 visits, so its figure is rough. A stranger's notes score 0.5 to 0.8%.
It uses one tail and none of the other clues, so real spies may do better. A middle that sent one cell down on every tick, as in [lockstep](lockstep.md), should close this direction.

## Warm guards (B801)

A client has three guards, and each sees it start and quit. The middle saw the same two moments to within 0.63 s and 0.16 s, in 64 of 72 visits. The game counts the rest as safe.
If rivals stay three minutes on average, the pair scores 88%, and 3% by the start alone. A tenth has that pair without the active guard 1.7% of the time, which adds 1.5 points.
A cure must part a leg's end from its client's, for example with an usher that keeps it running.

## Going round the usher (`detours`)

| In the 20 s after | Fetches on steady circuits |
|---|---|
| Nothing, a frozen guard, a frozen or killed usher, or a frozen middle | 0 of 190 |
| All three ushers are killed (B802) | 26 of 26 |
| Nothing, with a pass (B802) | 39 of 39 |

A guard that reached only one of ten other guards got 23 of 60 visits through it, where 6 would be fair. None had an usher beyond its three.
By the code, an usher avoids its guard's operator but not its zone (B803). Zones, a full guard's step-downs and cold dials got no new game.

## On real processes

Twins with one secret, one idle and one always fetching, ran on `reader` with 12 and 30 servers and on `pocket` with 12. That was a debug build on loopback, on a very busy machine.
We killed and froze ushers, guards and bridges, froze a middle, froze the clients for 8 to 50 s, dropped all their connections four times, and ran one whole visit.

- All of over 900 fetches were exact, and each reader had its feed's stories.
- After one server's fault a megabyte took at most 3.9 s, and 50 KB on `pocket` 8.2 s.
- Over 10 or 30 s, twins on `reader` agreed to within 0.5%. On `pocket` they differed by up to 10%, which is under 6 KB, after changes of guard. Those counts are too coarse to show a faint sign.
- Four drops ended a `pocket` visit.
- With eight of ten guards killed, a visit whose ushers were all among them kept its full rate for the two minutes that we watched, and carried nothing. Stewards drop nobody while over a quarter of the servers are down, so no new usher was drawn.
