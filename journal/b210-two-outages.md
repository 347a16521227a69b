# B210: two outages in a row erased a confirmed post

**Found by** a history tester, a model. Eleven of 20 holders were dropped, and entry 2 was confirmed by the other nine. Those stopped, the eleven came back, and the next post was confirmed as 2 again.

**Cause.** Both of a post's quorums were of the *present* holders, and two sets of those need not meet. A holder that came back compared with any three others, which could all have been away with it.

**Fix.** Both sides count the *admitted* holders.

- Acceptors vote only while over half of them are present. That binds posters of 0.4 too.
- The sample's quorum grows with the silent share, so a confirmed notice is on most admitted holders: 21 of 36 with a tenth silent.
- After a start, a holder hears half of them, or 24, before it answers or votes. It may also have been paused or cut off, so it does the same before it votes again whenever over an eighth of the holders have gone.

**Cost.** With half of the holders silent, nothing can be posted or closed, and a holder that starts then answers nothing about feeds. Revoking lost servers ends that. A start makes up to 24 comparisons in place of three.

**What is left.** A claim still reads only the acceptors. Until the stewards drop anyone, holders that missed a post without restarting can be a quorum of a feed's seats.
That takes nine of its 15 to come back just as the other six fail. Reading a sample at each claim would close it, but needs a new call.

**Tests.** `feeds::outages`, the first three.
