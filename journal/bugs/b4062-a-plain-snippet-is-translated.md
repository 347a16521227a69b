# B4062: a snippet of plain text can have its own words translated (open)

**Found by** reading. It was not reproduced.

**Cause.** A preview translates the client's marks, such as "[footnote 1]", and leaves plain text alone, since that has none. But `showSnippet`, in `results.js`, translates them in the snippet of any file.
So in a language other than English, an author's "[note 1]" or "[deleted: …]" in a `.txt` file is shown with that word translated. The original is its tooltip, and the preview and the saved file are exact.

**Untried fix.** Choose by the file's name, as `drawerFor` in `documents.js` does.
