# B5032: a PDF was "checked" though a redacted name was still in it

**Found by** two model testers. The name lay under a framed or labelled white box, in a Type 3 font, under typed squares, or in a form's value, a bookmark, a link or an earlier picture. `search` often printed it.

**Cause.** The check listed ways of hiding, so each new one passed.

**Fix.** [It is turned round](../covered-text.md#what-the-pages-show). It keeps the words and pictures that the pages visibly show, and compares all others with those. A letter whose cover it cannot judge makes the file partly checked, and `--yes` names every such file.

**Cost.** 44 of 183 ordinary PDFs raise the warning, where 35 did. Pages with something over a picture are now drawn too.

**Left.** [B5550](b5550-what-the-check-still-misses.md).

**Tests.** `check::unshown::b5032_…`.
