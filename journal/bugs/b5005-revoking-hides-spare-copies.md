# B5005: revoking seized holders turned spare copies off

**Found by** a model tester. Of 36 holders, 14 were seized and revoked. The file "cannot be found", though running servers had its spare copies.

**Cause.** One threshold, over 27 holders, decided both whether to give copies and whether to use them.

**Fix.** It decides only when a holder begins to give. Every holder reads its labels, keeps, shows and restores copies, and every courier searches. Repair asks the keepers if its own holder has ever given or keeps any. [Why the threshold stays for giving](../spare-copies-for-life.md#the-threshold).

**Cost.** Holders of small fleets read their free slots' labels at each start. There, a read of a stripe that is out of reach asks up to 27 holders before it fails.

**Test.** `raids::last_copies::b5005_…`, with and without a restart.
