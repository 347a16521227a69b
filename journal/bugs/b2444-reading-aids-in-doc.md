# B2444: a name with furigana was not found in a .doc

**Found by** a tester, a model, who compared searches with what files hold. 0.6 has it too.

**Cause.** Word 97 stores a reading aid as a formula field, whose code was told as it stands. That parted the halves of 山田太郎.

**Fix.** `office/fields.rs` gives the base as the text, and the reading as words that are only searched. A .docx with such a field gets the same.

**Left.** In a PDF, readings that are drawn between the halves still part them. The tester saw that too, and we did not try it.

**Test.** `saved::printed::b2444_…`, seen to fail without the fix.
