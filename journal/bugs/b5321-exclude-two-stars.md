# B5321: `--exclude` left out only some of what `**` or `{,x}` names

**Found by** the clients tester, a model: `sources/**.txt` published `sources/2024/bob.txt`, and `*.doc{,x}` published the `.doc`, with no warning.

**Cause.** `globset` reads a `**` that is not a whole name as `*`, and drops empty alternatives by default.

**Fix.** `**` crosses a slash wherever it stands, as the manual says, and empty alternatives count.

**Cost.** It caused [B5441](b5441-two-stars-fit-folders-above.md). `--allow-keys-in` reads its patterns in the same way.

**Test.** `excludes::tests::b5321_…`.
