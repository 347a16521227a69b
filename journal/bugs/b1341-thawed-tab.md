# B1341: a thawed tab connected directly after bridges were set in another

**Found by** a model tester of the clients.

**How it showed.** 78 s after tab B said that it connects only through bridges, tab A woke and dialled listed guards.

**Cause.** Its worker redialled before the page had handled the other tab's message.

**Fix.** The worker reads the stored bridges before each dial, and fails the dial if they are new to it.

**Left.** The single file has no such record to read, so a frozen tab of it still waits for the message.

**Tests.** `a_tab_that_has_not_heard_of_new_bridges_dials_no_guard`.
