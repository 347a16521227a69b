# B3003: text under a black box was "Checked in every part"

**Found by** a model tester, with public court filings.

**Cause.** The check searched a page's text only for addresses and paths. Nothing asked whether the text can be seen, and the index holds all of it.

**Fix.** [Covered text](../covered-text.md) is a kind of detail. It comes first in the summary with the next step, and `--yes` prints it on standard error. A page that cannot be drawn makes its file partly checked.

**Cost.** A page with a picture or shape under or over its text is drawn once, and `--yes` no longer skips the check.

**Left.** The [reference](../../docs/reference/identifying-details.md#covered-text) lists what is not found. The SDK's `publish` has nobody to warn. Its caller gets the findings from `shelf_summary::with_reports`, which must be asked: the check needs a confined copy of the caller's program.

**Second fix.** Boxes over an office file's text, and a PDF's text that no page shows: see [the same entry](../covered-text.md#text-on-no-page). Pictures, scribbles and coloured shapes followed with B5033.

**Tests.** `check::covered`, `check::blacked`, the summary's `b3003_…`, `search::b3003_…` end to end, and `browsing/searching.py`. The first three were seen to fail with planted bugs.
