# B1730, B1731: more ways past `--exclude`

**Found by** a model tester, on real processes.

**How it showed.** `--exclude Søren.txt` published a zip from Windows with that member. So it did for a gzipped zip or mailbox, and Apple Mail's `.emlx`.

**Cause.** A name that is not UTF-8 was compared only as code page 437, which is a guess. The other files were not known to hold files.

**Fix.** Such a name is also compared as 22 other code pages. Those files, and Outlook's, count as archives that cannot be listed (B1503).

**Tests.** `excluding::b1730_…` and `b1503_…`.
