# B4062: a snippet of plain text can have its own words translated

**Found by** reading, and reproduced in Chromium.

**Cause.** A preview translates the client's marks, such as "[footnote 1]", and leaves plain text alone, since that has none. But `showSnippet`, in `results.js`, translated them in the snippet of any file.
So in a language other than English, an author's "[note 1]" or "[deleted: …]" in a `.txt` file was shown with that word translated. The original was its tooltip, and the preview and the saved file were exact.

**Fix.** No snippet is translated. Choosing by the file's name was tried first, but the test showed that searched text leaves out the marks of an office file too. So what looks like one in a snippet is nearly always its author's.

**Test.** `b4062_a_snippet_keeps_its_authors_words`, in `scripts/browsing/office.py`.

**Limit.** A preview of a mail, a web page or an office file still translates an author's words that [look exactly like a mark](../languages.md).
