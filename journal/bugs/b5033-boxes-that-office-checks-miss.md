# B5033: ordinary boxes on slides, and labelled boxes in documents, were missed

**Found by** a model tester, on real processes. The rest of B3003, pictures, scribbles and coloured shapes, had the same cause.

**Cause.** Only plain black or white boxes counted. A placeholder's place was not read from its layout, nor a table cell's fill, nor a frame of OpenDocument.

**Fix.** [Anything opaque in front of text](../covered-text.md#anything-in-front-of-an-office-files-text) is a finding. Where it may as well stand beside the text, and where text is white on an unknown ground, the file is partly checked.

**Cost.** Of 230 ordinary office files 11 raise the warning and 34 are in doubt, where none did or was.

**Tests.** `check::in_front::b5033_…` and `check::blacked::b5033_…`.
