# B1148: a draft or a summary was lost in silence

**Found by** a model tester of the page.

**How it showed.** A reload emptied the form for a post. A summary in another tab made this tab's fail at the last click.

**Cause.** A draft is stored nowhere, and the client keeps one summary, which can take hundreds of megabytes.

**Fix.** The browser asks before it leaves an unsent draft. Tabs tell each other of a new summary, and the older one says so at once and offers to check again.

**Test.** The page's `a_stale_correction_is_refused_and_its_draft_is_guarded` and `a_summary_says_at_once_that_another_has_replaced_it`.
