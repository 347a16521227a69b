# B54: a cancelled publish left the allowance overstated

**Found by** the feeds tester, a model.

**How it showed.** After Ctrl-C, `client allowance` and `--dry-run` said that a file fitted. It spent all that was left, and gave no key.

**Cause.** A token that was offered for a stripe counted as unspent until the store's answer came, although its witnesses may have signed.

**Fix.** Each offer notes the work that made it (`wallet/offers.rs`). While that work is not running, the token is *in doubt*: it counts for that work's repeat, and for nothing else. If other work needs it, the client looks it up first, ten seconds after the last work ended so that no errand is still on its way.

Looking offers up and counting the spent ones as paid was set aside: the checkpoint does not know that they paid, so the repeat would have been refused. A look-up in the background would show the same ids to a courier at every start.

**Cost.** A new wallet record. A cost may wait for a look-up, when it makes the difference. Offers that 0.4 left name no work, so they count for any publish that resumes. A courier that falsely calls an offer unspent can still let a publish begin that cannot end.

**Test.** `setbacks::tokens_that_a_cancelled_publish_spent_are_not_left_for_another_but_pay_for_its_repeat`. `…did_not_spend_pay_for_another` guards against hiding good tokens.
