# B5533: the first holders to run ahead said that they owed nothing

**Found by** [the simulated year](../a-simulated-year.md), in three seeds of six. Just after a growth past 27 holders, the status passed while up to 7 blocks were short of spare copies.

**Cause.** [B5400's fix](b5400-a-holder-that-is-ahead-alone.md) has a holder owe only as far as most others are ahead. It asked them just as it moved on itself, when most had yet to. The same held after a loss.

**Fix.** For that, it believes only what others say two grace periods or more after its own lead last grew. Until then it owes by its own.

**Cost.** A holder that is ahead alone fails the status for those two grace periods.

**Test.** `raids::lifetime::b5533_…`.
