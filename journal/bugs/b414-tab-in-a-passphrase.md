# B414: a tab in a passphrase is dropped at the terminal and kept in a pipe (open)

**Found by** the seventh tester of the clients, a model. What is kept one way does not open the other way. Nothing is lost: it opens the way that it was kept.

**Cause.** The prompt's library drops control characters.

**No fix was tried.** Changing either way would lock out those who have kept follows so. Opening would have to try both forms.

**Test.** `keeping::known_bug_b414_…`.
