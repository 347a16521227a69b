# B3007: no Arabic or Hebrew word was found in a recognised scan

**Found by** a model tester.

**Causes.**
1. Tesseract writes such a line in the order of reading, with a mirrored matrix. We sorted it by place in that mirrored space, and then turned it around as if it were in the order of display.
2. It puts a space after every few letters of Chinese, Japanese, Korean and Thai, so a word of two pieces was not found.
3. A heading such as `O R D E R` was only read as letters.

**Fix.** A line with mirrored invisible letters keeps its order of drawing. The spaces of the other two kinds are read both ways, as narrow gaps already were. A heading's wider gaps part its words.

**Old indexes.** The index's mark is now 2, so a search in one from 0.7 says that any file may lack words. An index does not record which files were scans, so that holds for all of them. A new edition mends it.

**Checked** with Tesseract 5.3 and OCRmyPDF on twelve languages in eleven scripts, with crooked pages, vertical Japanese, and English inside Hebrew: 30 files. Every word and short phrase that we took from Tesseract's own plain text was found.

**Cost.** Pages in those four scripts are read twice. Three single letters in a row, as in a table's heading, also match as one word.

**Left.** Spaced headings are joined only in PDFs. Words that the recogniser misread stay misread.

**Tests.** `shelf-document`'s `recognised`, and the index's test of old marks. All were seen to fail without the fix.
