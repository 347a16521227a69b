# B5054: a post from two homes, or a cleaned file after a restart, costs more than it said (open)

**Found by** two model testers, on real processes. One post in three paid 0.5 MiB more, and a file of 8 MiB took 12.5.

**Cause, from reading.** Two homes with one post both get the turn, and the notice that joins their branches needs another share. The page cleans a file again into a new copy, which is another source.

**To try.** Give each home its own name in the line, or price the share. Have the page offer the earlier copy. No fix has been tried.

**Test.** None.
