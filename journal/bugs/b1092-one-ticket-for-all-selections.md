# B1092: another selection of a folder erased its paid work or its key

**Found by** a model tester of homes.

**How it showed.** A publish was interrupted, the folder was published with `--exclude`, and the first command was repeated. It took 30 tokens, where 17 were quoted.

**Cause.** The ticket named only the folder and its largest file, so another selection looked like an edit.

**Fix.** The ticket also covers the patterns, `--hidden`, `--no-index` and a given name. A checkpoint of 0.6 is taken by a selection that can go on from it, and is otherwise left alone.

**Cost.** Adding a pattern to an interrupted publish starts it again. I first meant to let a selection take over whatever start it shares with another. That spends no more in all, but the other then costs more than it was quoted.

**Tests.** `each_selection_has_its_own_ticket_and_goes_on_with_what_0_6_began`.
