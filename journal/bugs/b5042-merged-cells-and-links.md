# B5042: previews dropped merged cells and links' addresses

**Found by** a model tester of 0.8. "Guilty", merged over two people's rows, stood beside one. A link that read `bank.example` and led elsewhere showed only its words.

**Cause.** The readers were written to find words, and passed over whatever they did not know.

**Fix.**
- A place that a merged cell covers says so, in all sheets, text documents, slides and HTML. In running text a wide cell spans, as Word's did already.
- `links.rs` has the one rule for a link's mark, which is left out where the words are the address. Fields and `HYPERLINK` formulas count.
- In Word, PowerPoint and OpenDocument, an element among text or shapes that shows nothing leaves `⟦unknown element⟧`, unless `office/unknown.rs` lists it as silent. HTML needs no such rule, since a browser shows an unknown element's text, as we do.
- A workbook's only sheet shows its name.

**Cost.** Newsletters have many marks, and more mails show both of their versions. A sheet's marks count towards its 500,000 cells.

**Left.** [B5640](b5640-false-link-marks.md) has what is left of links. `.xlsb` has no test, and no file from Microsoft Office was tried. Underlining, and a strike that a condition sets, have no mark. Nor have B3004's shapes over text and colours of slides (`known_bug_b3004_…`).

**Tests.** `crates/document/tests/saved/leading.rs`, on files that LibreOffice saved in nine formats. Five of them failed before.
