# Posting: Paxos among a feed's acceptors

## Version 0.3, which called them witnesses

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

## Version 0.4: turns, moments and a sample

**Problem.** Three faults had one root: a post was a private race among 15 servers, in real time. Wiping them before the edition lost a confirmed post. A slow poster lost every race, and paid
for a page each time. And a guard with one of them found the poster, at AUC 1.00. Followers on 0.3 must keep reading, so a page still has to be a file that names its entries' numbers.

| Option | Why not |
|---|---|
| Put new entries in the notice, and write pages later | 0.3's followers cannot decode it |
| Agree on a queue of entries first, so that every page is valid and nobody waits | Four or five moments a post, entries too long for a record, and a cancelled post would appear with the next one |
| Confirm at the edition | Up to ten minutes a post, and one post an edition |
| The tokens' handover between seats | Killing 8 servers would stop a feed, and its closing, until they are revoked. Most holders have each confirmed notice, so a new acceptor needs nothing from the last ones |
| **Couriers pass steps on at four moments an edition. A claim waits in line. The notice spreads at once, and a random sample confirms that** | Chosen. Spreading early was what 0.3 avoided, and is harmless once the time is coarse |

None of the others was built. A wiped acceptor used to sit out an edition, and skipped that if it restarted. It now has nothing to wait for. It may have forgotten a promise, so it takes a notice only under the
very ballot that it has promised, and only on top of the notice that the poster built on.

| Simulator | 0.3 | 0.4 |
|---|---|---|
| 150 servers, all 15 acceptors wiped before the edition | Lost | Kept, and the next post gets number 2 |
| `reader` beside a `desk` that posts without a pause, with a full page | Over 300 s, paying each time | 53 s, one token. Without the line it paid twice |
| `pocket`, the same, just started | | 372 s, one token. The `desk` waited 115 s at most. Without the line it failed |
| A guard with an acceptor, 20 posts | AUC 1.00 | 0.43, and 0.49 if it aims at the moments (24 trials each, ± 0.12) |

On real processes, on a loaded machine, the first row held too, and `pocket` took 361 s beside a post every 20 s. So `pocket` is no faster than before. Of its six minutes, 256 s are the two randomizers, which R3 has it download.

**What failed.**

- At first a poster fetched its votes over the circuit that had brought the proposal. A guard that stalled for two seconds in three ended that circuit, so posts failed, and the acceptors saw a step again at
  each stalled moment. Any courier can now fetch the votes, and a step goes by the short-lived circuit, whose courier changes anyway.
- The old game, with its 20 s editions, scored 0.36 over 48 trials. That is as good to a spy as 0.64: moments are 5 s apart there, and a stall of 2 s moves a step to the next. The test now bounds both sides, at a real network's 300 s.
- Spreading at once let a feed's owner send every holder a flood of ever stricter closings. An acceptor now takes one at each moment.

**Catching up.** Tokens and feeds choose their seats in one way, and now catch up by one rule: an empty disk is no source, and a server starts afresh only after a wide search.
Before, a feed's acceptor voted once it had compared with any three holders. When 72 holders joined 8 at once, 46 of them had compared only with each other, and
the acceptors let a day-old feed begin again at number 1. Now a holder that started empty gives no summary until it has caught up, and up to 48 are asked.

The code stays apart. A token is known to 12 servers, so their heirs must stop until they have heard a majority. A notice is on most holders, so any three will do, and
that stop would only let the loss of 8 servers silence a feed. The handover also costs a connection between every two seats at each change ([seats.md](seats.md)).

**A feed keeps the room of its newest notice for good.** Room is counted in bytes, so the rest does come back: a notice that shrinks frees the difference, and a feed that never got an entry goes with its promise, within two hours. Dropping old notices would evict saved entries (P7, R18), and let a thief reopen a closed feed. Leaving them with their acceptors
would let a tenth hide them (R19). Leaving them with a quarter of the holders breaks no rule, but only moves the limit from 50,000 feeds to about 200,000, and makes every lookup that misses call other servers. It was not built.
Nor can a small marker stand in for an idle or closed feed's notice: the notice holds the only key to its pages. The case above shows what a forgotten notice costs, which is a number used twice.
