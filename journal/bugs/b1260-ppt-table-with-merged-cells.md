# B1260: a .ppt's table with merged cells shows as a list

**Found by** a model, comparing one talk in three formats.

**How it showed.** Each cell is a line, with no columns. The speaker's notes of that file, which LibreOffice saved, are searched but not shown. Every word is found.

**Cause.** The library takes a group of shapes for a table only if each fills one place of a grid.

**Fix.** `grids97.rs` reads the shapes' edges in each group that is marked as a table, and finds its texts among the library's. It stays a list if the shapes leave a hole, or if another table in the file has the same texts in another shape.
The notes are still only searched: they are not tied to a slide, and may be left from an earlier save.

**Test.** `b1260_…` in `document/tests/saved/`, which was an expected failure.
