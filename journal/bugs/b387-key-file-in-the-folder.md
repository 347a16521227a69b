# B387: a repeated `publish . >key.txt` pays in full again (open)

**Found by** the seventh tester of the clients, a model. A folder of 8 tokens cost 13.

**Cause.** The shell empties `key.txt` anew, and a source's ticket takes in the time of every file, even an empty one.

**No fix was tried.** Leaving that time out changes the tickets of unfinished publishes that 0.4 began, so both forms would have to be looked up. Until then, write the key outside the folder.

**Test.** `resume::known_bug_b387_…`.

**Fixed later,** in [b502-changed-source.md](b502-changed-source.md).
