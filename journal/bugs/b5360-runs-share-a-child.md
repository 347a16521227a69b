# B5360: one run of a command was judged by another's exit status

**Found by** the clients tester, a model, as a lead from reading: two readings of one `Source::output_of` overlap after a cancel. The first could kill the second's program, or pass its own failed output as whole.

**Cause.** Both kept their process in one place.

**Fix.** Each reading holds its own.

**Cost.** None.

**Test.** `stream::tests::b5360_…`.
