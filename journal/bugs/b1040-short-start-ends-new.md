# B1040: stories that no list had shown were never New

**Found by** a model tester, on real processes.

**How it showed.** After one short start, the entries below the newest title came in as old.

**Cause.** The highest kept number stood for all below it.

**Fix.** A feed keeps the time after which entries are new, and that never rises. Each kept entry has its own flag, and entries known only by headline are kept too. For a file of 0.6 the time is that of its oldest entry, which mends the gaps that this bug left open.

**Cost.** `kept-follows` is version 4, which 0.6 refuses as newer.

**Test.** `feeds::desks`, by its rule `New`.
