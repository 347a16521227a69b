# Scenarios that post, pay and decide

**The problem.** 10,000 seeds passed on 0.5 but two, while model testers lost files and posts on real processes. No seed had ever posted, spent a token or restored a steward, and none
took more than half of the servers, once. Feeds, repair, the roster and the allowance were all about to be rewritten, so their judge came first.

## How they judge

| Option | For | Against |
|---|---|---|
| Add posts to the old stories | One set of seeds | Those keep clients running to judge P6, and a `desk` client is most of a seed's cost. Their faults stay within a tenth, where 0.5 loses nothing |
| Hand-made proposals at a courier, as the tests of outages had | Cheap | It reaches into what was to be deleted, so it could not show the old design failing and the new one passing |
| **Real clients that come for one post, and the disks** | The same code judges both designs. One file reads the format of `notices` | A seed costs more |

An entry is owed while some holder has had its notice on disk and has not been wiped or rolled back since. That asks more than F2, which counts only signers, and needs nothing from the wire.
When a harmed disk has the blocks without which a stripe could not be decoded, it keeps them and loses only its notices and spent tokens. So every loss is the design's.

## What they find in 0.5

These are seeds 2,000,000,000 to 2,000,000,239, with the commit "Post, close feeds, spend tokens and change stewards in seeded scenarios" applied to `4fb5aabc`. The table gives their last three digits.

| Story | Seeds | Failed | Which |
|---|---|---|---|
| `Newsday` | 62 | 0 | |
| `Upheaval` | 93 | 7 on **F2**, 1 on T4 and a stalled post | 013, 105, 133, 145, 158, 178, 216; 196 |
| `Refill` | 26 | 5 on **C1** | 053, 059, 092, 135, 235 |
| `Succession` | 59 | 5 on **S4** | 085, 099, 141, 153, 221 |

- In 158, eight of fourteen holders start from old disks while the rest are down. They confirm another post as number 3, and the first number 3 is never listed again, although its six other holders return unharmed.
- In 059, 120 blocks still lack copies after 30 minutes, with room on every candidate (B365).
- In 085 and 099, half of an even council revokes a server. In 141 and 153, two of five retire a pass that a bare majority had accepted while the other two were down.

## Wrong guesses

- The first `Upheaval` never broke F2 in about 60 seeds. Its backups were taken just before the rollback, or before the first post, and 0.5 copes with both. It fails when a majority returns to a *history* that is one post old.
- The first `Refill` mostly rolled disks back to a moment before, and so had nothing to refill.
- A planted bug that hid an entry went unseen, because two rounds of wipes had between them hit every signer. Counting every holder that has had the notice since mended that.
- One T4 failure was the story's: it restored a steward and did not give it the grants again, as 0.5's guide says to.
- A change of stewards seemed to stick for good. They were refusing, as they should, a change that would have made two waiting votes a majority. The story now accepts that refusal, and in return no longer lets a change bring any row into force.
- S2 failed in 2 of 122 `Succession` seeds. Each time a steward was killed within a second of a decision, and started from a roster that it had saved before it. It takes no orders until it has caught up. S2 is now judged within each run of a steward, and the reference says so.

## What they found in the rewrites

| Found by | Fault | Outcome |
|---|---|---|
| F2, in 1 of 167 `Upheaval` seeds, and in about 1 of 10 once forks were made more common | After a fork, a merge and one more post, a new follower never listed the other branch. The newest page repeated every number, so nobody read the page that had the link | A page carries the links to branches among its numbers |
| A post that failed after every fault had ended, in 5 of 167 | Half of the holders retired and were switched off together. The stewards took so many silent servers for a fault of their own line, and dropped nobody for 15 minutes | Retired holders no longer count towards the quarter |
| T4 or a failed post, in about 1 of 8 `Squatting` seeds | Others take part of a squatter's invented stripe, so they no longer deny it, and a courier offers it as a randomizer. It cannot be sealed. The client takes that for a reclaimed upload, tries the same randomizer again, and fails with its token spent | [A pick asks what a seal asks](picks-need-what-seals-need.md) |
| A replay that differed | Several searches in one task waited on one `watch`, which wakes them in a random order. The scheduler orders only tasks | A shared `oneshot` |

F2 as written asks for one more post. The first of these needs two, so half of the stormy runs now end with two.

## Planted bugs

Each invariant has one. Those for F1, F3, F6, C1, C2, T3, T4 and S1 to S4 are in a disk, on the wire, or in an order that the judge is not told of. Those for F2, F4, F5, T1 and closings only alter what the judge is shown, so they prove less.
C3 is R17's checker, which these stories run too. A steward here signs only what it is ordered to; the model in `crates/roster` covers one that signs anything.

## Cost

A seed takes 4 to 8 s of processor time in a debug build on a busy machine. The profile is flat: Ed25519 13%, copying 8% and RSA 8%. So clients come for one post and go, and the reporter's first memo is every entry's story.

## The upgrade

`scripts/upgrade.py` first counted the copies that upgraded servers repaired, and called those moved: 1,772 in a random order. But stewards of 0.5 that still run take upgraded servers for lost, and no code of 0.6 can stop the copying that follows.
It also fills the network, which refuses publishes until the extra copies have gone. The script now compares the server of every copy before and after, and limits repair only in the changelog's order.

## A longer run

Release builds, a little before the last fixes of closings and ledgers. No seed lost an entry or a copy.

| Seeds from | Run | Failed |
|---|---|---|
| 2,100,000,000 | 600 | 2. Seed 244 is the steward that restarts on its last saved roster, before the judge allowed that. In 255 the first post is told "full" |
| 2,100,001,000 | 1,829 | 4: seeds 1,139, 1,262, 1,266 and 1,291 |

In all four, a publish or post is told "full" (B580), and all four fleets have just three operators. Printing each disk's use at that moment showed two causes.

- **1,139, 1,262 and 1,291: the answer was true.** Retirements had left one operator with one server, which must then hold every block: 408 of its 432 usable slots were taken. The scenario was wrong to demand a publish. Fleets of few operators now get disks on which one server fits everything. Faults and demands are the same.
- **1,266: the answer was false,** with disks a fifth full. The estimate counts an operator's room as one copy at most, and gave none to an operator whose holders had not answered. With two operators heard, that leaves nothing. A courier could have chosen such answers too.
  An unheard operator is now taken to be like the others. The plain mean would let one boaster lend its claim to all the unheard, and the median is zero once half are full, so the mean is taken after cutting the two roomiest to the third.

The guess in the known issues, that small fleets were the cause, was wrong: it was few operators.

## A further run

With those two changes, and before the new circuits, over 7,000 seeds from 2,100,100,000 had one failure, 2,100,106,353. Nine of ten holders went back to old disks at once, which left a stripe exactly the 16 columns that it needs.
Within the next second one of those copies went, on a holder whose count of blocks fell by one. The fleet had just grown, so the likely cause is a surplus copy that three holders had proved a moment before they were rolled back. That was not traced to the call.
No holder can rule that out, and the scenario leaves no margin for it (B591).
