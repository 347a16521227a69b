# B1522: a word hyphenated at a page's end is missed

**Found by** a model tester, before 0.7.

**How it showed.** Search missed a word that pdfLaTeX had split over two pages, in a file that counted as whole.

**Cause.** Only neighbouring lines of one page were joined.

**Fix.** A half near a page's end, or one that the next line cannot complete, waits. It is also joined to up to 8 lines, of that page and the next, that start with a fitting letter and follow no running text. The test PDFs give 6% more text, and a wrong join may spell a real word.

**Test.** `a_word_that_is_hyphenated_at_the_end_of_a_page_is_found` in `document/tests/saved/`.
