# B1083: files inside a PDF or a Word file are neither searched nor counted

**Found by** a model tester of 0.6.

**How it showed.** A PDF's attachment and a merged `.docx` were missed.

**Cause.** Nothing listed the parts that were left.

**Fix.** A PDF with attachments is counted. An office file or text inside an office file is read, two deep, and any other is counted.

**Test.** `a_part_that_nobody_knows_is_read_or_else_counted` in `document/tests/saved/`.
