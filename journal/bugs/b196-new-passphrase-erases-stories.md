# B196: changing the passphrase erased the stories past 128 MiB

**Found by** the second tester of the clients, a model, who followed the advice that came with B85's fix: `keep --forget`, and then `keep`.

**Cause.** The size for stories lived in the forgotten file, so the new one got the default and evicted down to it.

**Fix.** The running client remembers the size, and a new file inherits it.

**Test.** End to end, `keeping::a_new_passphrase_keeps_the_size_for_stories`.
