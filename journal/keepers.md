# One hand-over for feeds

B210, B211 and B250 to B253 had one cause. The holders that keep feeds change, and nothing recorded who they had been. Each patch guessed that from the present roster, and each guess was wrong somewhere.

**The rule.** A holder writes down the holders among whom it caught up, its *keepers*. Whoever catches up later must hear half of the last keepers ([one fixed half](bugs/b261-two-halves.md), if it is exactly half), or all that are not revoked. Tokens' seats already work that way.

| Choice | Why |
|---|---|
| Two steps: first "this disk has caught up", then the new keepers once most can say so | With one step, the first newcomer to finish names keepers of whom most have no history yet. With one server off, the rest then wait for ever |
| The highest revision, not the keepers that most name | A few servers that were away would outvote the one that knows of a later change |
| Keepers that at most a quarter name are ignored, [unless they show growth](bugs/b345-one-keeper-ignored.md) | One liar could otherwise name silent servers, and hold up every start |
| Revoked and wiped keepers count as lost, not as gone | Two of five that had a post could be wiped and the other three down |
| The order of admission decides when nobody has a history | Absent founders of a new network and dead founders of an old one look alike otherwise. Waiting for every silent server would let three hold up a new network |
| Servers of 0.4 count as having their history, but not towards naming the first keepers of a network without feeds | Those without notices lose that standing at the restart that upgrades them. The others [inherit a history](bugs/b262-upgraded-disks-outvoted.md) |

**Cost.** Each change of a small network's holders takes a round of up to 24 calls from each holder, during which it does not vote. After half of the holders or more are revoked or wiped at once, feeds wait for *every* other silent one until that is revoked too.
If three or more of the first servers of a network have never run, and a pass was issued before the rest started, its first feed waits for them. So it does [after an upgrade](bugs/b266-first-feed-waits.md), if they are dead.

**Format.** A new record in `notices` and the call 100. Version 0.4 skips the record and refuses the call, and is then asked the old way.

**What is left.** A keeper that stops in the middle of a hand-over [can take part in another](bugs/b346-keeper-in-two-hand-overs.md).
When nobody heard has a history, the search is bounded. Former holders that the roster lists as present are missed if they are neither among the 48 eldest servers nor among 48 random guards, which takes a fleet with many times more guards than holders.
Absent ones are missed if most of the holders that were admitted before them have empty disks and answer.

**Tests.** `feeds::outages`. `known_bug_b252_…` there shows the absent ones. `feeds::outages::random` aims outages, admissions and upgrades at the holders of the last post. Before B341, B345 and B346 were fixed, 8 of its first 130 seeds lost one.
