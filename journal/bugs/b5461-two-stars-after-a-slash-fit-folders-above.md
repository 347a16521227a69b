# B5461: `**/draft**` still fitted the folders above the source

**Found by** a second reader, a model, from reading [B5441's fix](b5441-two-stars-fit-folders-above.md). 0.8 was right.

**Cause.** That fix spared only patterns with no slash. `**/draft**` fitted the whole path of every file in `drafts/leak`. `--allow-keys-in` shares the matcher, so there it allowed keys in all of them. `**/drafts/**` did the same, in 0.8 too.

**Fix.** One rule replaces B5441's filter, and goes by the match, not by the pattern's spelling. The slash between the source and its entries must be spelled by the pattern, or be crossed by its first `**`, with nothing or a path before that. A later `**` never crosses it, so a name that a pattern looks for is not found above the source.

We first meant to let `**` stop at a slash wherever a spelling begins above the source. That would have published what `leak/a/**.txt` names, which was B5321.

That went too far for `--exclude`, which [B5639](b5639-a-folder-above-no-longer-excluded.md) put right.

**Tests.** `excludes::tests::b5461_…`. The first fails without the fix.
