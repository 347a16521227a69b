# B432, B433, B434: what the fixes for B383, B382 and B379 cost (B432 and B433 are open)

**Found by** the eighth tester of the clients, a model. The open ones have `known_bug_` tests.

**B432.** One `colspan=999` above 1,200 short rows refuses the article, since the bound on cells is the rows times the widest row. Before, wide cells were cut with no notice.

**B433.** A whole key above its own copy, wrapped and quoted with "JD> ", is called damaged, since the initials spoil a piece in each line. The key alone works. Before, another file could be fetched in place of the one meant.
Counting a piece as foreign only if both its halves are was tried. It cured this, but missed a real rival in `a_damaged_key_is_not_replaced_…`, so it was undone.

**B434.** `check` took `shelf1...` and a key's last 20 letters for a label, skipped it and exited 0. Before, a label such as "shelf 12" failed the check and shifted the number of every later key.
A label has a gap before its number. So if the unbroken prefix stands anywhere without its "q", nothing in that text passes for a label. `a_key_without_its_middle_is_no_label` shows it.
The last tester, a model, found that this missed `Shelf1`, which is mended. A name such as `shelf1.txt` in a list counts as a damaged key, as it did before B379's fix.
