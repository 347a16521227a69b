# B296: a restart forgot the search for blocks with no copy

**Found by** the fourth core tester, a model, as a lead, and then shown in the simulator.

**How it showed.** Three holders died, and the others restarted before the decodes were done. Seven blocks then had no copy until the scrub came by, which takes up to a week on a large disk.

**Cause.** The losses, the search and the queue of decodes are in memory, and only a change of the roster began a search. A loss before a restart and two after it did not add up either.

**Fix.** At a start, each admitted holder that is off the roster counts as just lost. So the server searches wherever three of them were the rightful holders.

**Cost.** While three absent holders share a part of the ring, each start reads every label of the store once, in the background.

**Left to the scrub.** Blocks whose holders were revoked or wiped before the restart, or that lay only with fallbacks.

**Test.** `repair::healing::a_restart_does_not_forget_the_blocks_that_have_no_copy`, which failed before.
