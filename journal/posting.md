# Posting: Paxos among a feed's witnesses

**Problem.** Two machines may post at once. Each must print a number that stays its entry's, since a correction names one. Stewards may not take part, and no tenth of the fleet may hide an entry.

| Option | Why not |
|---|---|
| No agreement: keep rival notices side by side, and merge later | Both posters print the same number |
| Number the entries when their edition closes | A post would wait minutes for its number |
| One round: a witness takes the first notice of each number | With split votes and one witness down, nobody can tell who won. Recovering from that is Paxos again |
| **Claim, then announce, at 15 witnesses** | Chosen. It adds three round trips to a post |

Witnesses only order posts. Every holder gets the notice, so taking the witnesses hides nothing, and the roster replaces them.
A quorum of 9 shares 3 with any other. With a tenth down at random it is missing 3 times in 10,000; 6 of 9 would be missing 8 times in 1,000.

**Promises are on disk.** We first meant to keep them in memory. But after a restart of the fleet, a delayed notice with a high ballot could replace a confirmed one.
With the witnesses' two checks on ballots taken out, both race tests lose entries at their first seed, so the tests can see this.

**Witnesses keep a notice until its edition.** If it spread at once, any one spying holder would learn the moment of a post. A guard that knows that moment finds the poster
among 1,000 after 20 posts (AUC 1.00), and one that knows only the edition does not (0.50). It still works for a guard with one of the 15 witnesses.

**What failed.**

- On a nearly full disk, a new feed's claim fitted and its notice did not, so the poster was told that the post might yet appear. A feed that has a promise now counts as known.
- Copies of a story shared stripes, because a fresh stripe is offered first as a randomizer. Each copy now avoids the stripes of those before it.
- We planned to let `fetch` fall back on a story's other copies by itself. But a hostile feed could list someone else's key beside its own file, and so answer for that key (P2).
