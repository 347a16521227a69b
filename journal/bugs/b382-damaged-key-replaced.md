# B382: a quoted older key was used in place of a damaged one

**Found by** the seventh tester of the clients, a model. A message said "use this one", with a key that had lost a letter, above a quoted draft's key. `fetch` saved the draft, and `feed post` posted it.

**Cause.** A damaged key beside a whole one was always taken for a shortened copy of it.

**Fix.** It counts as another key if two of its pieces of 20 letters are not in the whole one. The text is then refused as damaged.

**Left.** A key of which under 40 letters or no prefix remain cannot be told from a label or noise. Feeds' addresses are too short for this rule, but `follow` warns of a damaged one.

**Test.** `keys::a_damaged_key_is_not_replaced_by_another_in_the_same_message`.
