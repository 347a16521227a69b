# B5301: with a courier's clock wrong, a failed `feed close` lost a confirmed post

**Found by** a model tester, on real processes, with one courier of 12 servers five minutes or nine hours ahead. A closing raced a post and failed. Its repeat closed the feed before that post, for good.

**Cause.** The client took the time from one courier. All other seats answered "busy" to that moment, the courier counted that as a reply, and voted itself. So it alone kept the closing, and the repeat found it there and could stand by no more.

**Fix.** A notice goes only by a clock that a quorum has just agreed with. Every announcement follows a claim and every closing a look, so that is free. After a change to a courier whose clock differs by over 30 s, the client first sends a look, which leaves nothing behind.
The courier also votes only after another seat's vote.

That second change alone was our first plan. It is not enough, since seats that share a wrong clock, such as a time zone's, vote for each other. Asking two couriers for the time has the same gap.

**Cost.** One more moment for a post that meets such a courier, or whose computer's clock jumps.

**Test.** `feeds::wrong_clocks::b5301_…`.
