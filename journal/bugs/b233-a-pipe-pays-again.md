# B233: an error said that a pipe's upload is not paid for again

**Found by** the third repair tester, a model. Publishes from a pipe met a nearly full network, were told to try again at no cost, and paid 19 to 22 tokens for what costs 18.

**Cause.** Only a named file's upload can be resumed (D3). K1's new message, and the older one for too few receipts, did not say so.

**Fix.** Both now speak of a named file. A pipe still pays again. Only the wording changed, and it has no test.
