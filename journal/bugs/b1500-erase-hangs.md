# B1500: "Erase that" hung beside a frozen tab

**Found by** a model tester of the fix for B1343.

**How it showed.** The tab stayed at "Connecting", and no new tab loaded until the frozen one woke.

**Cause.** The frozen tab had begun to open the database, and `deleteDatabase` waits for that.

**Fix.** That fix is undone, since it did not work either.

**Tests.** None of its own: the call is gone.
