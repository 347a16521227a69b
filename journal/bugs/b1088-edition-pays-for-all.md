# B1088: an edition pays for the whole folder again

**Found by** a model tester of 0.6.

**How it showed.** Dropping one of 1,500 files called `scan/page.tif` cost 29 MiB. It now costs 1.5.

**Cause.** The last two names chose the cuts, so equal names chose none.

**Fix.** Once over 1 MiB of a run repeats earlier names, hashes of content choose cuts too. Other folders are cut as by 0.6. A base of this kind from 0.6 is paid for once more.

**What failed.** Ruled out on paper: cutting by content everywhere would share nothing with any base from 0.6. Cutting by whole paths would pay for each renamed folder. Cutting any run after 2 MiB would move about 2% of an ordinary folder.

**Test.** `an_edition_shares_most_units_whatever_the_files_are_called` in `format/tests/format/trees.rs`.
