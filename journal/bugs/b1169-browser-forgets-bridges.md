# B1169, B813, B712: a browser that lost or could not store its bridges connected directly

**Found by** model reviewers of the site.

**How it showed.** After the site's data was cleared, in a private window, or with a full disk, the next load dialled a listed guard at once. The single file did so when given a passphrase under which nothing was left.

**Cause.** No record was taken for "no bridges". A dead connection to IndexedDB was kept, and every failure fell back to memory in silence.

**Fix.** Nothing connects without a stored answer, and an answer counts only if it can be written back. Each transaction has its own connection. If bridges cannot be stored, the old answer is removed and the page says so. Under a passphrase nothing falls back to memory, and the file asks if nothing is kept. A running tab remembers its own bridges.

**What went wrong.** After this change `tab.py check` found links still open 150 s after the page was left: Chromium had kept it, frozen, for the Back button. Such a page now ends its workers, and loads afresh when it comes back.

**Cost.** One press on a first visit.

**Left (B712).** A private window cannot remember, so it still draws new guards at each load. See [its own entry](b712-private-window-draws-guards.md).

**Tests.** `browsing/ways.py`, and `tab.py check`.
