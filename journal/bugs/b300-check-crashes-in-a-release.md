# B300: the check for details crashed on nearly every file

**Found by** the fourth tester of the clients, a model. Of 1,344 Office files, 1,329 "broke off" and listed nothing. No release had it.

**Cause.** The fix for paths (575c750) added a pattern that needs the feature `unicode-case` of `regex`, which the crate left out.
Every test passed, because `proptest` turns that feature on in a test build.

**Fix.** The crate asks for all of `unicode`, so the two builds no longer differ. Of the other features that only a test build has, none is decided at run time.

**Cost.** The program holds three more tables of Unicode.

**Test.** `features::a_pattern_that_compiles_in_a_test_compiles_in_the_program` compares the two builds' features, and fails without the fix.
