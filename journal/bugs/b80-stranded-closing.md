# B80: a failed closing came back and overruled confirmed posts

**Found by** the core tester, a model. A courier was cut off while it held a closing, and `feed close` failed. The owner posted and closed again, both confirmed. When the courier returned, followers lost the post or saw it disowned.

**Cause.** An acceptor's vote put the closing into effect, with no quorum. The courier was an acceptor, so it voted alone, and a closing outranks every post.

**Fix.** A vote is now a *pledge*: on the disk, keeping posts out at that acceptor, but neither shown nor passed on. The acceptor asks the others, and the closing takes effect once a quorum has pledged it. Such a quorum also keeps every later post out. A pledge that can have no quorum is dropped when the vote is over. Closing still needs no claim, so a thief cannot keep it out, and couriers and clients are unchanged.

**A wrong guess.** I thought that was all, and the test still failed: after a short cut, the courier's calls arrive within the minute that acceptors allow for clocks, and win a real quorum. An acceptor now refuses a closing if it has taken a post at a later moment that has already passed. A thief's posts cannot meet that condition for a closing that is on time.

**What 0.4 left.** Rival closings converge by the jury of B100. A stranded closing that meets an open feed cannot be told from a real one. So an acceptor that voted while it ran 0.4 can still cause this once.

**Cost.** A closing takes one more round trip, and up to 225 small calls. If a closing fails with nearly half the acceptors pledged, posts wait for two minutes, or until the silent acceptors answer or are dropped. The `notices` file has a new kind of record, which 0.4 skips.

**Test.** `feeds::holders::a_closing_that_was_stranded_with_its_courier_overrules_nothing`.

**Rejected.** Having the courier ask itself last only narrows the window. Settling it afterwards by the jury lets followers hear the closing first, and they keep it.
