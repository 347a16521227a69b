# B1095: commands dropped a link's path

**Found by** a model tester.

**How it showed.** With a link to `2024`, `list` and `search` answered for the top, and `--only fees.txt` saved the top's file.

**Cause.** They took only the key from the link.

**Fix.** `list` and `search` cover what the link leads to. `qr` keeps the path, `check` and `--base` no longer take it for a damaged key, and `feed post` refuses it.

**Options.** `--only` could have started at the link's path. But `list` prints paths from the top, so `2024/fees.txt` would then have had two meanings. A path outside the link's is refused.

**Test.** `paths::no_command_answers_for_what_lies_outside_a_links_path`.
