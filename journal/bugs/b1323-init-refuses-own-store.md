# B1323: `init` advised deleting a server's own intact store

**Found by** a tester, a model, who restored a server from its key while its blocks lay on a second disk.

**Cause.** Any file in the store's place was taken for the remains of an interrupted `init`.

**Fix.** `init` keeps a store that the kept key opens.

**Test.** `volunteer::a_server_that_is_made_again_with_its_key_keeps_its_blocks`.
Without the fix it fails, as the server is never made.
