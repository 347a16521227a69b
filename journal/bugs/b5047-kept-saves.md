# B5047: kept saves lose progress, come twice, or cannot be deleted (open)

**Found by** a model tester, in Chromium, with two tabs, a late passphrase or full storage. After **Delete what is kept**, a locked tab takes any passphrase.

**Cause, from reading.** Each tab keeps a record of its own, only from where the passphrase was given, and a removal must write the vault first.

**To try.** Keep one record for each file, and change it in one transaction. No fix has been tried.

**Test.** None.
