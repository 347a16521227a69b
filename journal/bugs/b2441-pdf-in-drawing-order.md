# B2441: a PDF's line was read in the order of drawing

**Found by** a tester, a model, who compared searches with what files hold. 0.6 has it too.

**How it showed.** Chromium draws a positioned link after its paragraph. "Orlov did not take the money" was then found as "Orlov did take the money", and quoted so. LibreOffice draws a second font's letters after their line, so `Məmmədov` was not found. The files counted as fully indexed.

**Cause.** Only lines with right-to-left letters were sorted by place.

**Fix.** `text/order.rs`. A run of letters joins an earlier line if it has that line's baseline and size, touches one of its runs, and covers none. Sorting whole pages was no option: only the order of drawing tells columns and cells apart.

**Checked** against the old reading on 103 public test PDFs, from pypdf's and pdfplumber's samples. Five changed, and no real word was lost. One gained `+105°C`, and in some formulas and a form the pieces changed lines.

**Wrong guess.** The first version moved every run that touched an earlier line, even one that simply followed the last. That tore subscripts from their formulas.

**Left.** A late word with no drawn space beside it, as TeX would set it, stays out of turn.

**Test.** `saved::printed::b2441_…`, seen to fail without the fix.
