# Each decision of the stewards is recorded once

Fixes B37, B131, B218, B219, B244, B245, B323, B326, B335, B355, B358, B442 and the stewards' part of B509. B69 and B105 went with the old protocol.

## The problem

Up to 0.5 each steward signed a list of every server and pass, and every node counted the lists. One entry was a vote, a proposal and the state at once.
To propose a revocation was to take back a vote for the admission, so one of a bare majority could put a server out. Each fix added a mark, dressed as a pass, or a rule about
when to copy the others' entries. Twelve known issues were left, each with a failing test. Stops had a mechanism of their own, whose signatures had no date.

## Options

Only the last was built. The rest is reasoning.

| Option | Why not |
|---|---|
| An ordered log, such as Raft | Two majorities share one steward. If it lies, or is restored from its key alone, two ordinary admissions fork the log. Outsiders get no signatures |
| A certificate for each row, sent to clients | 128 bytes of signatures on a row of 66, and a guard could withhold chosen rows |
| One signature on all of a steward's waiting votes | A steward that had signed a row could not prove it once a vote was taken back. A liar could then give one client a snapshot that the stewards never follow |
| **Votes, certificates among the stewards, and signed snapshots for everyone** | |

## Choices within it

- **A revocation jumps to the end of a block of 1,024 versions.** With plain next versions, a change of bandwidth that was decided meanwhile would have voided the votes to revoke a seized server.
- **Votes do not name a council.** They count if their signer is a present steward, so nobody votes again after a change. In return, a change that would give waiting votes a majority is refused.
- **Automatic votes are never saved or passed on.** That is all of B335's fix, with no timer and no withdrawal.
- **The server is the record of what its volunteer wants.** Stewards can all miss a withdrawal (B326), and can disagree on it (B442). The server has the latest request, with a serial number.
- **Dates of rows are local and unsigned.** Stewards must reach one hash, so a row cannot say when it was decided. Each node notes the height at which it first had a row, which is enough to make a difference for a client of any age.
- **Keys are final.** A steward that could change its key could, with a guard, leave one reporter on the old one.
- **The old lists are the first table,** and are not voted in row by row. With votes, stewards who stopped a moment apart could have left a server without a majority, and a snapshot could have been signed halfway. Either moves blocks.

## The change of stewards

This took most of the thought. A row can be in force under the old council and unknown to the new one, and nodes that have it would then refuse every later snapshot.

| Tried on paper | What went wrong |
|---|---|
| The new council takes any snapshot of the old | A founder who was once the only steward could forge rows for ever (B245 again) |
| Each signer names its own table, and the next stewards take the union | A liar names a table that nobody has, and nothing is ever signed again |
| The table's hash is part of the value in Paxos | A signer whose table has grown can back neither the old hash nor, being bound, the new |
| Any node makes the amendment from the lists | It can name a table that every steward has since outgrown |
| **A majority sign one hash, again as their tables grow, and sign no snapshot after that. Only a next steward who holds that table makes the amendment** | A steward that has signed is out of snapshots until some amendment wins |

A later council's snapshot replaces an earlier one's even if a row goes back. Without a lie or a restore none does. With one, the other choice is a node that is stuck for good.

## The check

`crates/roster/src/tests/model.rs` runs the real books, with real signatures, in every order. It is a breadth-first search of our own and not `stateright`: each party's step is computed once and cached by name,
so a million states cost about a thousand distinct parties. From every state it also lets everyone talk until nothing changes, for S5.

| Scenario, with three stewards and one node | States |
|---|---|
| Four votes for two rival rows, one steward changing its mind | 50,927 |
| One liar, who forges votes and certificates, and leaks rival snapshots | 35,460 |
| A restore, after which the steward signs before it has caught up | 673,251 |
| A change of stewards beside a revocation | 1,117,918 |

All four take 25 s together. The first version, in which the candidate and the leaver acted at all times and no ending was cached, had not finished the last after a minute. It leaves out Paxos, which has a seeded test, observed votes, and a liar during a change.

| Planted bug | Result |
|---|---|
| One vote makes a row | S1 fails |
| A node takes any higher snapshot | S2 fails |
| New stewards do not wait for the handover | S3 fails |
| A steward signs snapshots after the amendment | S3 fails |
| A certificate may repeat a voter | S4 fails |
| Certificates are not passed on | S5 fails |
| A node does not hand its lower rival to the higher side | **Missed**, since honest stewards there hold every certificate. It has a test of its own now |

On real processes, an upgrade with the stewards first showed a bug that no model had: a steward's first list began with every server that any old list had as silent *or revoked*.
One waiting revocation thus dropped a server that still ran 0.5. It now begins from the majority's word.

## Figures

Three stewards, on a busy machine with a test build. The figures of 0.5 are from its run on 3,000 processes.

| With 3,000 servers | 0.5 | Now |
|---|---|---|
| `network.toml` | 850 KB | 268 KB |
| One server goes silent, for a client | | 277 bytes |
| One is revoked and one admitted | | 341 bytes |
| A tenth go silent | | 11 KB |
| Admitting all, by 100 or at once | 308 s | 15.9 s or 15.0 s, for three stewards and nine servers on one thread of the simulator. 1,000 take 5.5 s |
| The largest that `decisions` gets | | 0.4 MB or 1.5 MB |

The two times do not compare: the simulated run has no applications, and tells nine servers and not 3,000. The queue, which was written whole for each application, is now appended to.

A raid costs more than it did (6.4 KB with five stewards), since a list names a server by 12 bytes of its id and not by its place.

## What got worse

- **The code is not smaller,** which was the aim and the first design's estimate (500 new lines for 1,403). Without tests, the roster, the steward and its commands had 8,771 lines and have 9,364.
  The marks and the copying went, but a list was also its own storage, transport and backup. Votes need all three, and 280 lines read the old lists.
- A decision is in force only once a majority run at the same time. Lists added up without that.
- Servers no longer hold votes that wait, so those are lost if every steward is restored at once.
