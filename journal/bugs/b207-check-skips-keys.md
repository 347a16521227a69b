# B207: `check` still skipped keys, and exited 0

**Found by** the second tester of the clients, a model.

**Cause.** A terminal drops a line's end past 4,096 bytes, which only the reading of single keys noticed. And a key in mixed case was taken for base 64 if it was wrapped, or joined to a word.

**Fix.** Every reading from a terminal refuses a cut line. The letters that follow a prefix are never passed over.

**Test.** `homes::check_refuses_a_line_that_the_terminal_has_cut` and `keys::a_wrapped_key_in_mixed_case_is_whole`.
