# B120: a PDF's drop-down was listed by its code

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** A field's value was not looked up in its options. The fix of B71 exposed that, by listing every entry.

**Fix.** The text of the choice is listed.

**Shown by** `entries_and_comments_without_a_picture_are_listed`.
