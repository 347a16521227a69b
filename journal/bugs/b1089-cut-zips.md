# B1089, B1161: a cut zip opened as a zip inside it

**Found by** two model testers.

**How it showed.** `fetch --only leak.zip/report.txt` saved an inner zip's `report.txt`, with exit 0.

**Cause.** The last end record was taken for the file's own, and all before that zip for an unpacking program.

**Fix.** A directory comes as `Unchecked`, and opens only once the bytes outside the zip (the first 4 MiB before it, and all after it) hold no member's header. Most zips have no such bytes, and need no further read.

**Options.** Looking only at the first four bytes misses a cut zip with a program in front. Looking only for `PK\3\4` refuses every such program, since it holds that mark. So the header's version, method and name must be believable.

**Wrong guess.** Not every such file reaches the check. With an empty inner zip, or two zips of one layout, the directory fails first. That error now names a cut too.

**Test.** `a_cut_or_joined_zip_never_opens_as_another` tries every length.
