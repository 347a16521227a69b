# B1061: an unfinished change of stewards ended all decisions

**Found by** the operators' tester, a model. A backed a change and was lost. B backed it too, and the newcomer gave up. B and C could decide nothing again, and `pass accept` still said "It is in force".

**Cause.** B signed on A's old backing, and a signer signs no snapshot. Even without signing, B counted as bound once a majority's lists backed the change, since it might have signed and lost its disk. C's command refused to finish without the newcomer. The list of grants showed rows that no snapshot had.

**Fix.** A steward now pledges itself before it signs, and only the pledge binds. It pledges only while a majority of the backers answer. The others finish a change that a running steward is pledged to, newcomer or not, which also frees a network that 0.6 left stuck in a `replace`, `remove` or `move`, if most of the next stewards run (B1563). Grants are listed from the snapshot.

**What cannot be freed.** After `add`, with B's signature out and A and the newcomer both lost, B and C are two of four. A may only be cut off, and have put the change in force. B and C see the same in both cases, so releasing B could fork the chain: `releasing_a_steward_that_has_signed_could_fork_the_chain`. Restoring A or the newcomer from a backup frees it, and `steward status` says so.

**What failed.** Asking backers at their listed address stopped a `move` that the mover itself backed. Asking the next stewards before every pledge failed four older tests, which give the order without the command's own check. The steward now relies on that check for five seconds.

**Cost.** A change takes about a second longer, and its backers must run at the same time. The pledge is a signature of zeros, so the lists keep their format.

**Tests.** `passes::handovers`, where 8 of the 15 default cases fail on 0.6; `a_steward_is_bound_by_its_pledge_and_not_before`; `catching_up::a_grant_that_no_snapshot_has_…`.
