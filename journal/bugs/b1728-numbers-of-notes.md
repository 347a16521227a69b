# B1728: footnote 41 showed as footnote 1

**Found by** a model tester.

**How it showed.** A document whose footnotes start at 41 showed `[footnote 1]`, in odt, docx and doc.

**Cause.** The label was our own count. It was also wrong after an empty note, after a section that counts anew, and for endnotes in letters or Roman numerals.

**Fix.** OpenDocument stores each number, so that is shown. For Word, `office/notes.rs` counts by each section's rule. Where notes are counted page by page, only a layout could tell, so the note's place shows as `#3`, as in lists.

The same mistake elsewhere: a pptx slide lost its list's numbers. They show now where the paragraph names its scheme. One that inherits it from the template still has none.

**Cost.** The body of a docx with notes is parsed twice, since a section's rule follows its text.

**Test.** `a_note_has_the_number_that_its_document_gives_it` and `a_slide_keeps_the_numbers_of_its_list`.
