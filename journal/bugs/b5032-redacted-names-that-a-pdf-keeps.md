# B5032: a PDF is "checked" though a redacted name is still in it (open)

**Found by** two model testers. The name lay under a framed or labelled white box, in a Type 3 font, under typed squares, or in a form's value, a bookmark, a link or an earlier picture. `search` often printed it.

**Cause, from reading.** The check lists ways of hiding, so each new one passes.

**To try.** Turn it round: any word that the index can read, and that no page visibly shows, is a finding. Measure false alarms on ordinary files before and after. No fix has been tried.

**Test.** `covered::known_bug_b5032_…`, for a link alone.
