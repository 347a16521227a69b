# B141: blocks went to and fro between new holders and those on 0.4

**Found by** the repair tester, a model. With three middles full and only the couriers upgraded, repair sent 21 blocks a second without end.

**Cause.** [B1](b01-one-full-house.md)'s limit for a house puts a third copy on a later middle, past a third courier. A middle on 0.4 knows no such limit, so it handed the copy to that courier, which handed it back.

**Fix.** The versions disagree only about a server that has three copies ahead of it. Before repair moves a block to such a server, or counts on it, it asks for its version: 0.4 does not know `Holdings`.
If it is old, the first three keep their copies, and the block stays unsettled, so that it moves after the upgrade.

The tester also feared that both sides could delete at once. By reading, they cannot: both versions mark a copy as leaving before they ask for proofs, and prove none that they have marked.

**Cost.** One small call for each such server and survey. Until it is upgraded, the block may have all its copies in one house, as under 0.4.

**Test.** `a_server_on_version_0_4_neither_gets_nor_replaces_a_copy_that_it_would_give_up` in `repair/plan.rs`. The simulator cannot run 0.4, so only the tester's script covers the question itself.
