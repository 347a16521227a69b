# B297: a retiring server's last copy is taken for lost (open)

**Found by** the storage fixer, a model, after `a_loss_heals_under_the_cap_while_others_retire` failed once. It fails on 1 of 42 seeds; the rest heal by 1,600 s.

**How it showed.** Six blocks were short after 30 minutes. One receiver had promised them all, and fetched nothing for over ten minutes. It had decoded a block, which takes 16 blocks of its cap: 800 s.

**Cause.** A retiring server says that it lacks every block. The search for lost blocks does not ask what it has yet to hand over, so a block whose other two holders died is decoded if that server is slow to send it.
The receiver takes the decode on top of what it has already promised.

**Tried.** The search also asked `Retiring`, and counted such a copy as the only one. The failing seed then passed, as did the tests of retiring and the scenarios. It came too late to be checked further, and was not kept.
A block would then wait for its retiring holder's cap, as it does for any last holder's. A needed decode would still delay the receiver's promises.

**Test.** `repair::capped::known_bug_b297_a_block_whose_last_copy_is_on_a_retiring_server_is_not_decoded`.
