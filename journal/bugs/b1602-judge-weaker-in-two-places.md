# B1602: judge weaker in two places

**Found by** a model tester.

**How it shows.** The history's judge lets two refused corrections excuse each other, and a late wipe hide missing copies. It raises a false alarm on the opening of `pocket`'s warm links.

**Cause, from reading.** `is_rightly_outdated` counts failed corrections, P4's last check starts at the last wipe, and `OPENING_SECONDS` is still 2.

**Fix.** Only a confirmed correction excuses a refusal, and copies must also last from the last loss to a late wipe. On `pocket`, a new link's own bytes are left out for the 25 s of its opening, if they keep to that opening's rate.
My first try left out those seconds for every link, and a tester showed that a burst of 2 MB then passed (B1949).

**Tests.** `test_pockets_warm_links_may_open_for_25_s_and_no_longer`, `test_a_refused_correction_excuses_no_other` and `test_a_late_wipe_hides_no_earlier_lack_of_copies`.

**Narrowed again.** That still left out anything under 1,300 bytes a second on any new link, where demand could hide. A link must now keep to the opening's 835 within one batch, both ways, and then counts as a warm link.
The test's own opening ran at 1,216, which the product never does. It now runs at 835, and 700, 970 and 1,200 must be caught. They passed before.
The first real record then failed, since links that were open at a client's first look had no age. They now date from that look, and have only the upper bound, as do every opening's last two windows.
