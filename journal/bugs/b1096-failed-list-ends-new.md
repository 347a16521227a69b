# B1096: a list that could not be written ended New

**Found by** a model tester, on real processes.

**How it showed.** After `stories --new` had failed on a full disk, the story was not New at the next start.

**Cause.** The client marked stories when it sent them to the command.

**Fix.** The command names them to the client after it has flushed its output.

**Test.** `keeping::a_story_stays_new_if_its_list_could_not_be_written`.
