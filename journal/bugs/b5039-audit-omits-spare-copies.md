# B5039: `server audit` left spare copies out

**Found by** a model tester, on real processes.

**How it showed.** A retired server's audit said "0 intact", with over 100 spare copies on the disk. It said that the store has no time or order, and called the server's own `request.json` foreign.

**Cause.** The scan read only the slots that the table lists, and spare copies lie in the others, under a key of their own. The sentence was older than the rounds and the bookmark.

**Fix.** The audit reads the free slots too, counts their copies, and tests them for noise. It names the times that the store has, and knows `request.json` and `ahead.json`.

**Cost.** The audit reads the free slots a second time.

**Test.** `volunteer::b5039_…`.
