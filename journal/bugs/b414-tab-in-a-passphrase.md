# B414: a tab in a passphrase is dropped at the terminal and kept in a pipe

**Found by** the seventh tester of the clients, a model. What is kept one way does not open the other way. Nothing is lost: it opens the way that it was kept.

**Cause.** The prompt's library drops control characters.

**Fix.** The SDK drops control characters from every passphrase. If that opens nothing, it tries the text as given, for what 0.6 kept from a pipe. Such a file still needs the pipe, since the prompt never passes the tab on.

**Cost.** A wrong passphrase with a tab is stretched twice.

**Test.** `keeping::b414_…`, with a file that 0.6 wrote. It failed before the fix.
