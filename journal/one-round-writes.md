# A write makes one round, and remembers who stalls

**Problem.** A holder with a slow disk answers pings, so a write waits 2.5 s for it. [Second seals](second-seals.md) added a second round for each block that some holder lacked, which waited for the same holders again. An errand has 8 s, and the next try knew nothing of the last.
So two hung disks ([B4141](bugs/b4141-hung-disks-outlast-a-seal.md)) or three slow ones ([B5050](bugs/b5050-slow-disks-fail-publishes.md)) failed publishes that 0.7 had saved.

## Options

| Option | Result |
|---|---|
| End the first round sooner (tried in 0.8) | Cured two of B4141's eight seeds |
| One round, in which a holder that lacks the block is offered it again with a proof only if it has refused or stalled without one | Chosen. A healthy seal sends nothing twice, and liars still cannot keep an honest holder out |
| Skip holders that have stalled | Not built. Nothing would show that one has recovered, and liars could park a stripe by giving honest holders a bad name |
| Still ask them, but wait only as long as for a read | Chosen. One that has recovered answers in that time. Only stalls that no third party can cause count |
| Remember every stall | Not built. When all disks are slow, each write would go to every candidate at once. So a courier remembers at most a tenth of the fleet, for 30 s |
| The holder says "busy" or "full" when it is behind | Not built. "Busy" has the block sent again every 250 ms. "Full" reaches the publisher as a wrong answer, and is not counted by the rule that keeps quick holders from gathering a stripe |
| It says "unreachable" once a job has waited longer than any caller does (6 s) | Chosen. Couriers of 0.8 understand it too. In a large fleet this does the work, since one courier seldom meets one holder twice |

The three chosen parts were measured together, on a loaded machine, and each has a test of its own in `courier::slow_disks`.

| Case | 0.8 | Now |
|---|---|---|
| B4141's eight seeds | All fail | All pass |
| Three of 30 servers take 20 s a write; publishes of 1 MB | Fail after 74 to 96 s | Saved |
| Three take 1 s for each call; three publishes of 2 MB at once | Fail after about 90 s | Saved |

## Wrong guesses

- The alarm for a slow disk was first to last ten minutes. That would have outlasted a hang that had ended, so it is raised only while the disk is behind.
- A courier that has read nothing yet guesses a round trip of 100 ms, so its short wait is 240 ms. Our first test allowed too little for that.

## Cost

For up to 30 s after a stall, a holder whose disk takes longer than a read's patience is raced by a fallback, which leaves a surplus copy. An upload still sends a slow holder its blocks before it hears the refusal.
