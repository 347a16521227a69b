# B198: a client started with `--home ../home` ended when the folder it came from was removed

**Found by** the second tester of the clients, a model. B26's fix caused it.

**Cause.** The path kept its `..`, so it led nowhere once the working folder had gone, and the client took its home for deleted.

**Fix.** The path is resolved up to its last `..`.

**Test.** End to end, `keeping::a_home_that_was_named_through_another_folder_outlasts_that`.
