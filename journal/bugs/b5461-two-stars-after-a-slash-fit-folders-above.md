# B5461: `**/draft**` still fits the folders above the source (open)

**Found by** a second reader, a model, from reading [B5441's fix](b5441-two-stars-fit-folders-above.md). It was not reproduced, and has no test. 0.8 was right.

**Cause.** That fix spares only patterns with no slash. `**/draft**` fits the whole path of every file in `drafts/leak`. `--allow-keys-in` shares the matcher, so there it allows keys in all of them.

**To try.** Match the two spellings that begin above the source with the library's own expression, in which `**` inside a name stops at a slash. That replaces B5441's filter. Check that `leak/a/**.txt` and `/home/leak/**.txt` still cross slashes inside the source.
