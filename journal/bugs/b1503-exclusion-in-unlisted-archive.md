# B1503: `--exclude` still let a member of an archive out

**Found by** a model tester of the fix for B1087.

**How it showed.** A cut zip, one with another ending or absolute names, one five deep, and a tar were published with the member in them.

**Cause.** I took "the indexer could not list it" for "nothing fits".

**Fix.** The headers of such a zip or tar are searched for names. A zip inside another that cannot be listed stops any pattern that could reach into it. A path through an archive is refused even if the pattern also fits a loose file.

That left a bare name inside 7z, RAR, or a tar that is not plain or gzip. Those decompressors run only in the confined worker, which reports no names.

**Second fix.** The default is turned round: any archive that was not listed may hold any name, at any depth. It is known by its ending, or by the mark of 7z or RAR. A pattern that starts with `/` says that the archive may go whole.

**Cost.** `--exclude '*.log'` beside a 7z now fails until it is written `'/**/*.log'`.

**Tests.** `an_exclusion_that_cannot_apply_stops_the_publish` and `excluding::b1503_…`.
