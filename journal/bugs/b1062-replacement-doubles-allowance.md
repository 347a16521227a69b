# B1062: replacing a steward gave out an allowance twice

**Found by** the operators' tester, a model. A home drew while C was down. Later, with B down, A was replaced by D. A second home drew it all again, and the first home's tokens were refused.

**Cause.** Only a restored steward waited for the others' ledgers. A new one tried once, and a returning one never copied. C and D were a majority that knew of no slot.

**Fix.** One rule for all (`mint/copying.rs`), which [catching-up.md](../catching-up.md) explains. A former steward is asked too when the present ones are not enough. A copied slot is also signed on former stewards' votes alone, or two changes in a row would spoil the tokens of a stopped pass.

**Tests.** `passes::handovers` and `catching_up::a_replacement_gives_out_no_allowance_again`.
