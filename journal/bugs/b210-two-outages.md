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

## Acceptors that missed a post

It needed no new call. While the acceptors vote on a look or a claim, the courier pulls the feed's bucket from half of the sample, which meets the sample that confirmed any earlier post. If it finds a newer notice, it hands that to the acceptors and asks them again.
If half do not answer the step fails, so the smaller side of a split no longer leaves a notice behind that would overrule the other side's.

**Turned down.** Refusing the step whenever a holder shows a newer notice: one liar with a stranded notice that nobody takes could stop the feed.

**Cost.** Up to 36 more calls for each claim, during the acceptors' wait. Those holders learn the claim's moment and one byte of the feed's id.

**Test.** `feeds::outages::a_quorum_of_acceptors_that_has_missed_a_post_does_not_let_the_next_overrule_it`.

## Couriers on 0.4

They ask no sample. An acceptor now tries call 100 on a courier, and asks the sample itself unless the courier has once answered it. Acceptors that run 0.4 too still cannot tell.

**Cost.** One call to each courier after a start. Through a courier on 0.4, each of the 15 acceptors makes up to 36 calls for a look or a claim.

**Test.** `feeds::outages::mixed::an_acceptor_finds_the_post_that_it_missed_when_a_courier_on_0_4_asks_it`.
