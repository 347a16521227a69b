# B1149: looking for a name says "0 files"

**Found by** a model tester of 0.6.

**How it showed.** The name was in a zip, or Enter had searched the text.

**Cause.** Neither answer said what it left out.

**Fix.** Each does now. Listing every zip for a name would fetch all of them.

**Test.** `a_search_shows_snippets_and_what_it_lacks` in `scripts/browsing/leaks.py`.
