# B5441: `--exclude '**draft**'` fitted the folders above the source

**Found by** a model tester, against B5321's fix. Publishing `drafts/leak` with `--yes` gave a key for an empty folder. 0.8 was right.

**Cause.** Every pattern was tried on the whole path. That was harmless while `**` inside a name stopped at a slash. We had seen it, and wrongly wrote it down as a cost.

**Fix.** A pattern with no slash was tried only on what lies inside the folder. One with a slash still fitted the whole path, so [B5461](b5461-two-stars-after-a-slash-fit-folders-above.md) replaced this fix.

**Test.** `excludes::tests::b5441_…`.
