# B5443, B5444 and B5445: three faults in the fix for changed links

**Found by** a model tester of the fix for B5043, which caused the first two.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| B5443 | A key before "sympathy" was refused | "path" was sought as letters | It must be a word |
| B5444 | A redirect that mail had wrapped named another file | Only its first line was decoded | It is decoded only if whole, and is otherwise an error |
| B5445 | `KEY<br>?path=(…)` saved everything | Markup before the `?` passed for words | Tags and codes of spaces are passed over |

**Cost.** None.

**Test.** `link::tests::a_line_break_never_changes_a_path_and_a_longer_word_is_none`.
