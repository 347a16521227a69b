# B1281: a restored home lost its allowance after a change of stewards

**Found by** a model that was reading the code for B1093. A home drew, a steward was replaced, and the home's backup from the last period was started. It got no token, and was told that another home had drawn them.

**Cause.** A slot names the keys of the stewards of its time. The backup made it again for the present stewards, and that was a rival of its own slot.

**Fix.** It tries each set of stewards that has had keys in the period, until the slot is the one that the stewards know.

The backup has no votes, so it needs a majority's anew. With a lowered or stopped pass that was B1561 and B1564.

**Test.** `catching_up::a_backup_gets_back_what_its_home_drew_before_a_change_of_stewards`.
