# B1987: an odt showed `[footnote 0]`

**Found by** a model tester of the fix for B1728.

**How it showed.** Notes that LibreOffice prints as 1, 2, 1 showed as 1, 0, 0.

**Cause.** The stored numbers were believed. Where notes count page by page, a headless conversion stores wrong ones.

**Fix.** Such notes show their place in the document, as in `#3`, like Word's.

**Test.** `a_stored_number_is_not_believed_where_each_page_counts_its_notes`.
