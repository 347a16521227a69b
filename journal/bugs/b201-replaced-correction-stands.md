# B201: `stories` showed a replaced correction as standing

**Found by** the second tester of the clients, a model. Entries 2 and 3 both corrected entry 1, and 2 was not marked.

**Cause.** The list and the reporter's own entries went only by what each entry names, while the page goes by the original.

**Fix.** Both use one function, which does too.

**Test.** `corrections::a_second_correction_of_an_entry_replaces_the_first`.
