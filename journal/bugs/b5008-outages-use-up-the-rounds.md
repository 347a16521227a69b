# B5008: passing outages and resizes used up the rounds that a real loss needs

**Found by** a model tester. After three outages that lost nothing, the loss of a tenth left 29 of 1,248 blocks with no spare copy.

**Causes, and fixes.**

- A giver could be three rounds ahead at most. Each loss now moves its timetable on by a round from wherever it has come, up to nine, and then repeats the last. That also covers a loss that came while the timetable was waiting for the date, which got a part of a round or none.
- A server counted once in 27 days, so its outage hid its later loss. It counts once more if it is then emptied, revoked or away.
- A holder that was itself cut off missed that round for good, and its blocks' other holders were out of step with it. Holders now compare their leads after each change of the roster.
- A resize drops the bookmark, and so looked like an empty disk until the labels were read. Now a disk is empty only if it has no saved block either.

**Cost.** Where there is room, each round ahead is one more copy of every block, new ones too. A holder makes 15 small calls in each of the two grace periods after a change of the roster, and once an hour.

**Left.** An outage that outlasts repair still has a round given early. [Taking it back failed](../spare-copies-for-life.md#outages). A repeated round can meet the operators' shares (C8) in a fleet that is over 40% full.

**Tests.** `raids::lifetime::b5008_…` (two) and `bookmark::tests::b5008_…`.
