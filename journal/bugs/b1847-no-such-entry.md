# B1847: a correction was told that a confirmed entry does not exist

**Found by** a model tester, on real processes.

**How it showed.** With half of the holders gone: "the feed has no entry 3".

**Cause.** The poster knows only what the running holders have, and after such an outage they may lack a branch. It cannot tell that from a mistyped number. The tester's run was not traced further.

**Fix.** The error says whose word it is, and to try later.

**Tests.** `feeds::repeats::a_correction_of_an_entry_that_the_running_holders_lack_…` takes a confirmed entry from the holders, and follows the error's advice once they have it again.
