# B550: a repeat moved a confirmed entry

**Found by** a model that reviewed the merging of feeds.

**How it showed.** Beside an unconfirmed entry with the same number, repeating the confirmed post printed a new number.

**Cause.** Nothing on the network says which of the two was confirmed, so every repeat moved its own.

**Fix.** The home knows: a page's checkpoint is removed only once its post is confirmed. An entry moves only while that checkpoint is there.

**What was left** is [B1241](b1241-repeat-from-another-home.md). Since [B2120](b2120-two-stranded-posts.md), no repeat moves an entry.

**Test.** `feeds::repeats::a_notice_that_was_never_confirmed_…`, and `feeds::merging::a_branch_is_still_found_…`.
