# B379: `check` counted the label "shelf 12" as a damaged key

**Found by** the seventh tester of the clients, a model. Every later key's number was one too high.

**Cause.** The search drops spaces, so the label starts as a key does.

**Fix.** In a list, a prefix counts only if the version's "q" follows, or 60 letters with few vowels, as in a key that was misread throughout.

**Cost.** A key of which only `shelf1` is left passes for a label.

**Test.** `keys::a_shelfs_number_in_a_list_is_no_damaged_key`.
