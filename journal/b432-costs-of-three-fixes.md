# B432, B433, B434: what the fixes for B383, B382 and B379 cost (open)

**Found by** the eighth tester of the clients, a model. No fix was tried. Each has a `known_bug_` test.

**B432.** One `colspan=999` above 1,200 short rows refuses the article, since the bound on cells is the rows times the widest row. Before, wide cells were cut with no notice.

**B433.** A whole key above its own copy, wrapped and quoted with "JD> ", is called damaged, since the initials spoil a piece in each line. The key alone works. Before, another file could be fetched in place of the one meant.

**B434.** `check` takes `shelf1...` and a key's last 20 letters for a label, skips it and exits 0. Before, a label such as "shelf 12" failed the check and shifted the number of every later key.
