# Repair

## The problem

Losing a tenth of the fleet gives each survivor a ninth more data: 800 s of work at the cap, out of the
1,500 s that P4 leaves after the grace period. A loss in one house gives that house 3,090 s, and a wiped
disk 7,200 s. So the design had to spread work beyond the rightful holder, and still send each copy once.

## Who decides

| Option | Why not, or why |
|---|---|
| Holders push after a `Claim` | Each sender orders only its own blocks, so nobody can put the fewest copies first or say that a receiver is late. Not built. |
| Receivers pull what digests show they lack | Simple, but a full, read-only or retiring server needs a second mechanism, and so does a parked copy. Not built. |
| Holders offer, receivers queue and pull | One mechanism. A refused offer is the only signal for "full", "cannot write" and "too late", and it sends the block to a stand-in. Chosen. |

A reader's write-back and a decode still use `Claim`, since they already have the block in hand.

Looking at all 30 allowed servers for every damaged segment would make a server call most of the fleet.
So a server says whether it has turned anything away lately, and a search stops at the first that has not.
An ordinary loss then takes one digest and one offer for each peer.

## Getting under 25 minutes

All figures are from `repair_pace CASE 30 400 SEED`: the simulated clock, 960 blocks a server, seconds from
the loss to three copies of everything, with seeds 1 and 2.

| Step | Commit | A tenth of each house | As many in one house |
|---|---|---|---|
| First come, first served; promise 15 minutes of work | `e236269` | 1,510 (seed 1) | 1,930 (seed 1) |
| The longest queue asks a busy sender first; a second copy displaces a third | `f65c78c` | 1,600; 1,580 | 1,480; 1,390 |
| The promise shrinks as the 15 minutes pass | `026f01c` | 1,600; 1,540 | 1,440; 1,410 |
| A decode counts against the promise; old offers lapse | `b93e122` | 1,220; 1,210 | 1,440; 1,410 |

In one house the senders are the limit: two houses send 15% of their data each, which takes 1,080 s. With
first come, first served they ran flat out for 780 s, by when the short queues were empty and the long ones
ran alone. Longest queue first needs no message: a receiver that is told "later" adds a delay in proportion
to its slack. The result is within 60 s of the senders' bound of 1,380 s.

I guessed wrong twice about the even loss. First I blamed queues that were topped up as they drained, and
fixing that changed nothing. Counters for each server then showed that the last to finish were those that
had decoded: a decode costs 16 blocks, which at this scale is two minutes. Giving work back after a decode
did not help either, and raised writes to 1.09 times the loss. The cause was a bug: a block that was given
back returned as a move, and was pulled under its old, urgent offer.

Thirty servers hid one more fault. A loss in one house took 1,845 s on 60 real servers, a miss, and 1,900 s
on 90 simulated ones. Longest queue first starves the short queues on purpose, and after ten minutes they
dropped their sources as useless. A server whose queue had just emptied then promised all those blocks, for
a fresh 15 minutes. In `13e46ee` sources get 30 minutes, and idle time gives the deadline back only
gradually: 1,480 s and 1,450 s with 90 simulated servers, and 1,528 s with 60 real ones.

Stand-ins cost writes. Each is later moved, so a loss in one house ends up writing about 1.6 copies for each
one lost and a wipe about 1.9, by arithmetic from the share that the rightful holders take in time. Without
a cap nothing is turned away, and the ratio is 1.

## Blocks with no copy

Checking all 23 siblings of 8 million blocks is 184 million hashes and questions. Checking only the next
column is enough, because a run of lost columns follows one that survives. The pass needs each block's
address, which is a disk read, so it runs only when recent losses in all three houses overlap on the ring.

A wiped server tells the whole fleet, not only its co-holders. Servers of its own house share no block with
it, and would never learn that all three houses had trouble.

## Other things that went wrong

- A read-only disk first answered "full". Its stand-ins took that as settled, and it never refilled. It now
  answers "crowded", and is tried with one move at a time.
- A server that was empty while others were not asked the fleet for a refill. In a sparse fleet of 1,000,
  hundreds are empty by chance. It now asks only after a digest shows a gap.
- A publish refused for lack of room left its stripes staged, with two copies, for an hour: 151 blocks in
  the `full` case. The client now seals what it leaves. One or two blocks still stayed, on holders that a
  failing seal never reached, so the courier now asks every allowed holder of a column that failed.
- The test that a removal needs proofs passed with the proofs switched off, because the scrub found the
  planted rot first. It now plants the rot between two scrubs, and fails without them.

## What one hostile server could do

A review read repair as a single admitted server with no pass would. Each of these first failed a test in
`crates/sim/tests/sim/repair/rogues.rs`.

| Trick | Effect | Fix |
|---|---|---|
| Offer made-up second copies, and answer every pull with "later" | Every queue in the fleet is full, and nothing is repaired | A stalled queue takes places from its longest source |
| Pull positions that do not exist | Senders' allowances are used up at no cost | Only held blocks are charged |
| Send the right block with a forged stamp | The honest offers of it are forgotten too | Only that source's offer is withdrawn |
| List blocks and prove none | Once 64 such copies lead the list, no surplus is removed | The list starts at a random place |

Fair shares at all times would have been simpler, but would reshuffle honest queues under the cap, whose
timing took several tries to get right. With shares only on a stall, `repair_pace` on 90 servers gives the
same times as before: 1,230 s (even), and 1,480 and 1,450 s (one house).

The sibling check assumed that a block's copies lay with the first four candidates of three houses. Past
full servers they do not, and such a block waited for the scrub. Widening the filter for everyone would, by
calculation, ask about 59% of blocks after a 10% loss instead of 4%. So the unfiltered pass comes second,
and only where a full server has been seen.

# The rewrite

The sections above describe version 0.2's repair: ten tasks, eight mutexes and eight notifiers, tested only through whole clusters. Reproductions showed
that one server could stall reads with digests, keep a column lost by renewing a claim, and fill the reserve. The rewrite keeps offers, queues and
fallbacks, and has one task and one state machine. It is not smaller: about 3,900 lines without tests against 2,500, of which the guards' drain, the
witnesses and the sampled proofs are new.

| Problem | Was | Is |
|---|---|---|
| Decoding once | The finder takes a claim, decodes, and writes to each taker | The finder asks the taker, which queues the decode like a pull. No claim exists. A stripe with two lost columns is decoded twice, which is 1% more decodes after a tenth is lost |
| A busy sender | "Later", and the longest queue comes back first | It books turns in order, one for each peer. A receiver asks its sources in turn, and skips those it is waiting for |
| Made-up offers | Shares only when the queue stalls | A fixed share, always |
| A digest | Hashes every position | Adds sums that the index keeps for runs of 512 |
| Lost siblings | Reads every label when four candidates deep overlap: 88 hours of 100 under churn | Scans four bytes a slot in memory: 3,100 labels an hour |

Keeping those four bytes on disk would have spared a restarted server one pass over its labels. It needs a new table format or a third write for each
copy, and writing them lazily would show which blocks are recent. Not built.

## What failed on the way

- The first capped run among holders took 2,510 s. A decode weighs 16 blocks, which put its finder over its share, and the next cut withdrew it again
  and again. With room for one decode above the share it took 1,710 s.
- One witness for a stripe was too few: a server paid for one column, and then offered the other 23 as repair. Witnesses of any other operator were too
  few as well, since two of one house then needed no pass. Asking about all 24 columns would have cost about 900 calls a pull in the full fleet, so the
  witnesses are sampled, in an order that the source cannot learn or roll again.
- With 10 million blocks a holder, repair ran at 330 blocks a second against a cap of 1,140, on a tenth of a core. I blamed each pull's wait for its witnesses
  behind a large survey's planning and other peers' reads, and removed both. The rate hardly changed: threads were waiting nine times as long for a core
  as they ran. It reached the cap once the machine's other work eased, so what the change gains is not known.

## The capped cases

Seconds to three copies of every block, with 60 servers and a 300 s grace period. The floor for six holders is about 1,570 s, and each decode adds 2.

| Loss | Simulator, three seeds | Real processes, before and after the witnesses changed |
|---|---|---|
| Six servers at random | 830 to 1,420 | 1,629 (five were holders); 1,218 (three) |
| Six holders | 1,680 to 1,750 | 1,632; 1,662 |
| Six of one house | 1,650 to 1,700 | 1,638 (after) |
| A wiped disk | 1,330 | 1,325; 1,296 |

Each copy was written once, to within 2%, by the time that all were back. The grace period did not need to be shortened.

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### How a copy is replaced

1. **Survey.** A holder compares a segment's digest with the other holders', and names single blocks only where they differ. A silent server counts
   as having its blocks, so an absence shorter than the grace period starts no repair (R5). Unsaved copies are never counted or sent (R17).
2. **Offer.** It offers each block to the first server that lacks it. Every holder walks the same order, so offers for one gap meet at one server.
3. **Fetch.** That server queues the block once, and pulls it from its sources in turn. Second copies go before third copies, and both before moves.
4. **Repeat**, after a delay that doubles up to half the grace period, until three operators hold every block.

A survey follows a change of the roster, a holder's start with blocks missing, a failed check or a retirement, and sometimes a save. Two slow loops catch the rest:

- The **sweep** compares digests with a few co-holders every 2 minutes, and has each prove some random blocks. One that lists what it cannot prove counts as empty
  for a day, so its copies are replaced.
- The **scrub** reads 16 blocks a second, or 10 million in a week, to find rot. It runs faster after a start or any rot.

### Fallbacks

A server promises only what it can fetch by P4's deadline at its repair rate, or at 300 Mbit/s if it has none. It turns the rest away, as does a server that
is full or cannot write, and the offer goes to the next fallback.
So all survivors share a large loss. A fallback's copy counts as one of the three. It **moves** to its rightful holder when that has room outside
its repair reserve, and neither has a missing copy to handle.

### Surplus copies

A server removes its copy only when three servers ahead of it have each read the block and returned a hash of it under a fresh nonce (R6). It
marks the block as leaving before it asks, and proves nothing that it has marked, so two servers cannot remove copies on each other's word.

A retiring server does not wait for unsaved copies, or for stripes that have under 16 saved columns or only unsaved ones in the other house. A silent holder counts as having its blocks,
even once it is off the roster. At first it did not: with seven of eight holders dropped, the last was told to switch off with its saved blocks, and guards erased theirs.
Counting every silent fallback would hold up every retirement in a large fleet, so they count only where three could have all of a block's copies.
And silence is ignored when more operators have unsaved copies of the stripe than are silent, or one dead server would hold up a small network for a month.

### Blocks with no copy left

Such a block is in no digest. But a store remembers where each block's next column lies, and a run of lost columns always follows one that survives.
So when three holders of a segment are lost within an hour, every holder looks for next columns there. The scrub asks about all the others in time.

Whoever finds a lost column checks all 24, and asks each lost one's next holder to decode it from parity. If that has not happened after a grace period,
another server is asked. A stripe with fewer than 16 columns is left as it is.

### What one peer can take

| Resource | Bound |
|---|---|
| Threads and disk | One call at a time for each peer, and two threads for all peers |
| The sender's cap | One turn at a time, in the order of asking |
| The receiver's queue | An eighth of it, or more in a small network. Failed pulls cut that to 8 blocks. A block that it could not verify gets the lowest priority for 10 minutes |
| A promise to fetch | It is passed over once the block has been short for 30 minutes |
| Room | A copy that nobody paid for is stored only if the house that its source is not in has that block, or a sample of its stripe. A block that three others hold gets no room in the reserve |

`repair_rate` limits the blocks that repair sends and, separately, those that it receives. A decode counts as 16 received. Surveys, and the reads
that serve a decode, count only against `bandwidth`.

### The upgrade from 0.2

Guards held a third of the copies, so holders need half as much room again. `lanternshelf server upgrade-check` estimates that from one server's
share of the ring, with a tenth to spare. A network over about half full needs more.

A guard with blocks asks each block's holders for proofs, and sends it to those that lack it. They take it only with bandwidth that repair does not
need, and never into the reserve. Nobody asks a guard for a block. It keeps all its blocks until each has had three proofs, and then frees its disk.
It does not wait for blocks of which the holders have had under 8 columns for a grace period.
A restart only makes it ask again. If the holders lack room, `server status` and the log say so. Holders also make the missing third copies
themselves, and keep them out of the reserve while guards say that they are draining.

### Metrics

`holder_repaired_blocks` counts the blocks written by repair and by write-back. The rest start with `repair_`: `blocks_sent`, `blocks_received`,
`backlog_blocks` (promised), `unsettled_segments`, `stripes_decoded`, `stripes_beyond_repair`, `surplus_removed`, `failed_audits`, `blocks_scrubbed`,
`rounds` (surveys) and `calls` (all but `Pull`).

### Limits

- A proof does not stop a server that fetches the block from another holder to make it. A liar costs a block at most its one copy. In a fleet of
  3,000, one pass of the sweep takes about 7 hours.
- Two operators in different houses can store blocks with no pass, by vouching for each other. So can two of one house, on a server in the hour
  after its disk was wiped. One server can complete a stripe of which a third is stored.
- After a restart, a store knows no next columns until the scrub has passed. If three holders of a segment are lost before then, it reads every label
  once, at 10,000 a second.
- Stewards drop nobody while over a quarter of the fleet is silent, so a larger loss waits until the servers return or are revoked.
- Two blocks at one position look like one. A fleet of 800 TB is expected to have about 16 such pairs, and parity covers them.

## Did 0.4 slow the capped cases?

Some small cases took 1,810 to 1,930 s against P4's 1,800, and I suspected the loss of the shrinking promise (`094781c`). So `repair_pace` ran the same seeds on
`7c3ef2f` and on 0.4: `holders` and `house`, with seeds 1 to 6 on 30 servers and 1 to 3 on 60.

| Servers, stripes | Runs | 0.3: seconds, and misses | 0.4 |
|---|---|---|---|
| 30, 40 | 12 | 1,710 to 1,910; 7 | 1,710 to 1,910; 6 |
| 30, 100 | 12 | 1,670 to 1,890; 1 | 1,670 to 1,930; 1 |
| 60, 400 | 6 | 1,680 to 1,810; 1 | 1,690 to 1,840; 1 |

It did not. One seed misses only on 0.4, and two only on 0.3. Both miss where a holder has 144 to 720 blocks, so that one block takes 10 to 50 s of its cap and one
decode 16 times that. The misses at the two larger sizes had 5 and 26 decodes; the first was 43 of 1,106 copies short at 1,680 s, and needed 250 s for those. I left repair alone at first.

## Leaving slack under the cap

That was wrong: P4 is a promise. Counting each holder's blocks sent and received showed two causes. A pull waited up to three blocks' time in a busy sender's line, while
other senders were idle; one sent 33 blocks and another 17. And a decode left the queue at once, so its server promised 16 more blocks than it had time for.

| Change, each on top of the last | Ten hard cases: mean, worst |
|---|---|
| None | 1,820, 1,930 s |
| A decode counts until the cap has paid for it, and a pull waits half a block's time | 1,712, 1,770 |
| A source with few offers goes first, and is asked for what the busiest others have | 1,696, 1,750 |
| A server promises 90 s less | 1,679, 1,760 |

With no wait at all it took up to 2,240 s, since a source that refuses four times loses its offers. Shorter rests after a refusal gained nothing.

All 30 runs of the table above now take 1,570 to 1,760 s. Little more can be had: 15% of the holders are lost there, and what must be moved takes about 1,680 s in the worst case, grace period included,
even if no cap is ever idle. A larger burst, or decodes outside the cap, would have sent more than `repair_rate` allows.
