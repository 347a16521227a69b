# B2562: `--exclude` missed a GBK name, and attachments of mail in CSV or JSON

**Found by** a model tester, on real processes.

**How it showed.** The file went out, with only the warning that nothing fits the pattern.

**Cause.** 谢伟 in GBK is also valid UTF-8, and so was not taken for a guess. Headers were read without undoing CSV's doubled quotes or JSON's escapes.

**Fix.** A name in UTF-8 is also tried in GBK, Big5, EUC-KR, EUC-JP, Shift JIS and code page 866, wherever its bytes are valid there. A header is also read with single quotes for doubled ones, and text is also read with JSON's escapes undone.

**Not chosen.** Calling every name outside ASCII a guess. That would spread B2261's refusals to most zips in Russian or Chinese.

**Cost.** A wide pattern such as `*[а-я]*` can fit a reading that nobody meant, and stop the publish. A mail in CSV or JSON that attaches an archive now stops a bare pattern, as one in a text file does.

**Left.** Other code pages are not tried. No tester has seen this fix.

**Tests.** `b2562_…` in `crates/unpack/tests/wrapped.rs`. Both failed before.
