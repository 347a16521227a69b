# B297: a retiring server's last copy is taken for lost

**Found by** the storage fixer, a model, after `a_loss_heals_under_the_cap_while_others_retire` failed once. It fails on 1 of 42 seeds; the rest heal by 1,600 s.

**How it showed.** Six blocks were short after 30 minutes. One receiver had promised them all, and fetched nothing for over ten minutes. It had decoded a block, which takes 16 blocks of its cap: 800 s.

**Cause.** A retiring server says that it lacks every block. The search for lost blocks does not ask what it has yet to hand over, so a block whose other two holders died is decoded if that server is slow to send it.
The receiver takes the decode on top of what it has already promised.

**Tried.** The search also asked `Retiring`, and counted such a copy as the only one. The failing seed then passed, as did the tests of retiring and the scenarios. It came too late to be checked further, and was not kept.
A block would then wait for its retiring holder's cap, as it does for any last holder's. A needed decode would still delay the receiver's promises.

## The fix

**The first try was not sound.** A retiring server that showed the block settled the search for good, however slowly it then sent it. The rest of the stripe was not looked at either, so a lost next column could go unnoticed.

**Fix.** The search is as it was, and the block stays a suspect. Only the request to decode is held back, for a quarter of the deadline, while a retiring server says that it has the block.

**Cost.** A retiring server that is slow or lies delays such a decode by under nine minutes. A holder that says "busy" could already delay one for longer.
One more call goes to each closed holder when a stripe is searched. A decode that is needed still delays the copies that its server has promised.
The run that first failed was not repeated with this fix.

**Tests.** `repair::capped::a_block_whose_last_copy_is_on_a_retiring_server_is_not_decoded`, which failed before, and `a_retiring_server_that_never_sends_its_last_copy_only_delays_the_decode`, which guards the bound.
