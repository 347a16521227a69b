# B5033: ordinary boxes on slides, and labelled boxes in documents, are missed (open)

**Found by** a model tester, on real processes.

**Cause, from reading.** A placeholder that takes its place from the layout counts only under a low, dark bar. A table cell's fill is not read, a box with a label is passed over, and so is a frame of OpenDocument.

**To try.** Count anything in front of text as a finding. No fix has been tried.

**Test.** `blacked::known_bug_b5033_…`, for a table's cell alone.
