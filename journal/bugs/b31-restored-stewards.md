# B31: restored stewards signed empty lists

**Found by** the operators tester, a model. Two of three stewards were restored from the three files that `found` had left. Their next order took every server out of the roster.

**Cause.** Two stewards that knew nothing counted each other as a quorum, and began empty lists with today's version. They knew no server's address, and no server called them.

**Fix.** `found` also writes `roster.toml`, which a backup of the three files lacks. A steward without it is *blank*: it is no part of a quorum, saves nothing, and signs nothing until a server or a steward that has caught up
answers (`steward/catching_up.rs`). A server calls any steward that has stopped calling it. If that steward takes it for an outsider, the server asks to be called back, and so hands over the lists.
A copy of the whole folder from the founding cannot be told from a new network, so a list with no entries only counts its version up by one, and never outranks a real one.

**Cost.** Two new calls, 90 and 91. Each server dials a dead steward once a minute. Servers on 0.4 do not call, so restoring every steward needs one upgraded server.
A network that 0.4 founded, and whose stewards never saved a list, repeats `steward found`.

**Tests.** Simulator: `stewards::restores`, and the [model](../stewards-follow-the-majority.md). End to end: `stewards_that_are_all_restored_from_the_founding_get_their_lists_back`.
They were written after the fix, and fail with each of its four parts taken out.

**Turned down.** Taking `Tell` from outsiders is simpler, but lets anyone push megabytes at a steward. A call back has two turns in all.
**A wrong guess.** The end-to-end test first killed the servers before any had saved its roster. Nobody had the lists then, and the stewards rightly stayed blank.
