# B1260: a .ppt's table with merged cells shows as a list (open)

**Found by** a model, comparing one talk in three formats.

**How it showed.** Each cell is a line, with no columns. The speaker's notes of that file, which LibreOffice saved, are searched but not shown. Every word is found.

**Cause.** It seems that the library takes a group of shapes for a table only if they fill a grid.

**Fix.** None was tried. It needs our own reading of the shapes' places.

**Test.** `known_bug_b1260_…` in `document/tests/saved.rs`.
