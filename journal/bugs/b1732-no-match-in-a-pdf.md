# B1732: "Find in this PDF" said a bare "No match."

**Found by** a model tester.

**How it showed.** For a stamped scan, a name hyphenated at a page's end, a phrase over a footnote's mark, and a letter-spaced heading. The folder's search counted the first and found the others.

**Cause.** `arrived.rs` had a second, older way to read a page, with no other readings and no verdict.

**Fix.** That copy is gone. Both searches use `whole::text_of` and `Pages`. The answer counts the pages that are not proven whole. Other readings repeat a page's text, so they give it one match, and only if it has no other. Such a match turns to its page, but is not highlighted. One that runs over a page's end counts for the later page.

**Cost.** Each batch of pages starts with the last page of the one before. The other readings count towards the 30 million characters that are kept.

**Test.** `a_pdf_is_searched_as_its_folder_is`, in browsers.
