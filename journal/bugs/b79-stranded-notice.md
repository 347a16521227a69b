# B79: an unconfirmed post came back with its courier, and erased confirmed ones

**Found by** the core tester, a model. A courier was cut off while it held an announcement that only it had accepted. Two hours later, two posts were confirmed as 2 and 3.
The courier came back, its notice became the feed's state, and the next post was confirmed as 3 again. New followers never saw the two.

**Cause.** Paxos needs promises to be kept. Ours lapse after one or two hours, and are not handed to a wiped or new acceptor, while an accepted notice is kept for ever.
So later posts began again from the last confirmed round, below the stranded one.

**Fix.** A claim's round is at least the edition that follows its moment. Acceptors refuse a moment that is not current, so rounds rise with their clocks, and a wrong clock at the poster changes nothing.
No message changed, and a 0.4 poster goes on from the newest round plus one.

| Option | Why not |
|---|---|
| Put the entry's number in the round | The stranded notice and the next post have the same number |
| Keep promises for ever | Wiped and new acceptors still lack them |
| Round to the hour | Ten holders can get new disks within one |

**Cost.** A notice shows the edition of its claim, which is the one before its own if the post straddled an edition. Posters on 0.4 keep the old risk.
It also remains if a quorum of a feed's acceptors lose their disks within one edition.

**Test.** `feeds::repeats::a_notice_that_was_never_confirmed_cannot_come_back_over_later_posts`.
