# B23: `check` passed over a key with a damaged prefix

**Found by** the client tester and the page tester, both models.

**How it showed.** Of three keys, one lacked its first letter and one began `shelfl`. `check` printed one line and exited 0. "Lanternshelf, 12 March" counted as a damaged key. The page ignored a damaged key beside a feed's address.

**Cause.** A list was searched only for `shelf1`. The page dropped its count of damaged keys when it found an address.

**Fix.** In a list, a run of 100 varied letters of the keys' alphabet also counts as a damaged key, in its place. The program's name before a number does not. The page passes the count on.

**Cost.** A key that has lost its prefix and more than half of the rest still looks like any other text.

**Tests.** `keys::a_list_shows_keys_whose_prefix_is_damaged_and_no_others` and `page::a_damaged_key_beside_a_feeds_address_is_counted`.
