# B82: with three operators, one dead holder stopped posts

**Found by** the core tester, a model.

**Cause.** A feed's acceptors are of different operators, and any two quorums must share two of them, so that one liar cannot fork the feed. Of three seats that takes all three, however many servers the operators run.

**Fix.** Each operator's next holder is a deputy, and a proposal can name the seats with deputies. Those need all but one of five or six. Any two quorums, of either kind, still share servers of two operators,
so both rules can be live at once. A poster changes between them whenever a courier says that too few voted. A failure that its guard can cause changes nothing, or the guard could mark its client's steps for a deputy.

| Option | Why not |
|---|---|
| Two of three | One liar could confirm two posts under one number |
| Deputies always | Servers and posters of 0.4 work out other seats, so posts would stop during an upgrade |

**Cost.** A post that meets a dead acceptor loses one moment. Deputies count only once the poster, its courier and those holders are upgraded. Until then every second try is wasted while an acceptor is down.

**Still open.** With four or five operators, two dead acceptors stop a post. Deputies cannot help while 0.4's rule is live: a quorum without those two would share only one operator with one of 0.4's quorums.
Tokens have no deputies either, since their seats must hand over a table. With three operators, those that a dead holder witnesses cannot be spent until it is dropped.

**Tests.** `feeds::few_operators`.
