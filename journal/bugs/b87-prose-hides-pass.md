# B87: words before a secret made it "damaged"

**Found by** the connectors tester, a model.

**How it showed.** A whole pass after "Your Lanternshelf pass (12 March)" was refused, and so were a feed's secret and a list of addresses.

**Cause.** The search ignores everything between letters, so those words hold `shelfpass1`. Only the first match was tried.

**Fix.** A whole secret wins over a damaged one. The program's name before a number is no match, unless a secret's first letter follows.

**Cost.** None. In a list, other words such as "bookshelf 1" are still reported as a damaged key.

**Test.** `keys::words_that_run_together_into_a_prefix_hide_no_secret`.
