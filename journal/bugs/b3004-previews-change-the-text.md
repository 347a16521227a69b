# B3004: previews changed what a document says

Found by a model tester on 0.7. This entry is about text documents and slides. [Spreadsheets and mail](b3004-sheets-and-mail.md) have their own.

## Cause

The readers ignored fonts, but for a hand-made part of Symbol in `.docx`. Symbol and Wingdings draw other signs than the letters that are stored, so "50 μg" read "50 mg", and a ticked and an empty box both read "□". Pictures were only counted for the search. In OpenDocument even an object's mark was lost when its frame stood in a paragraph and held no text.

## Fix

- `office/symbols.rs` maps Symbol, Wingdings 1 to 3 and Webdings. Every reader gives it the font, from the run or its styles. A code with no sign, nine other known fonts of signs, and any private character give `⟦unknown symbol⟧`. The stored letters are still searched.
- Rare signs become the usual ones: U+1F5F9 is shown as ☑, and Symbol's minus as a hyphen.
- A bullet that is a box, tick or cross is shown as such.
- `Piece::Omitted` is a mark that has a look, so a deleted picture lies inside `[deleted: …]`. Pictures, shapes without text, diagrams and recordings get one. Marks are never searched.
- `office/lists97.rs` reads the numbers and bullets of `.ppt`, which the library skips. Where it cannot place them, the preview ends with a mark and is warned of.
- A list is also numbered by its box's `lstStyle` on a slide, and in OpenDocument by its paragraph's style or as a `numbered-paragraph`.
- A form's prompt reads `[not filled in: …]`. A lowered plus, minus or equals sign stays lowered.

List numbers in the other formats, check boxes, struck and hidden text and raised digits were right already, in files that LibreOffice saved in each format.

## Second fix

- `colours.rs` has the one rule for text in its ground's colour, which the check before a publish had. Every reader now fills it in. White text with no ground may lie on a picture or a page's colour, so its mark says only what is known: `[in white: …]`. On slides, where that is usual, it gets none.
- `slide_templates.rs` gives a placeholder the numbers and bullets of its layout and master.
- `shapes97.rs` counts each `.ppt` slide's shapes, through the directory that also orders its slides.

`tests/saved/unseen.rs` has the tests. A first try took a text's bullets when its shape began, and two older tests, whose shapes have two texts, caught that.

## The tables

| Option | Outcome |
|---|---|
| Type them | About 1,000 signs to get right and keep |
| A crate of their own | None was found, though the registry could not be searched by word |
| `office_oxide`, a dependency already | Chosen. Its tables are private, so a process that meets such a font has it read one small file with every code. If an upgrade breaks that, all signs become marks and the tests fail |

## What failed

Reading struck text in `.ppt` from bit 8 of a letter's flags was a wrong guess. LibreOffice saves no strike in that format, so the code was dropped untested.

## Cost

Slides with many ornaments show many `⟦shape⟧` marks. A private character of an East Asian font shows as a mark even to a reader who has that font, and is searched only in a stretch with other letters.

## Tests

`crates/document/tests/saved/signs.rs`, each seen to fail on the old code, and two in `lists97.rs`, which fail with a planted bug. No file that Microsoft Office saved was tried.

## What is left

With no mark:
- `.ppt`: colours, and bullets that come from the template. The font that it names only for symbols is ignored, so those signs give `⟦unknown symbol⟧`.
- `.pptx`: fonts that come from the layout or the master, and fonts from the box's `lstStyle`. Pictures of templates, in all slide formats.
- `.docx`: a symbol font that is set only by the document's defaults, its theme or a table's style. A shape in a group that also holds text or a picture. Pictures as bullets.
- `.doc`: a content control's prompt. Word 95 and older get no fonts or marks, but are warned of.
- A font of signs that is not on the two lists, where the file stores plain letters.
- Text that is hidden by its size or a shape above it. Also by its colour, where the ground is a slide's background, a table's style, a `.doc`'s cell or an OpenDocument shape.

Marked, but roughly:
- In `.doc`, an inline picture or object is `⟦picture or object⟧`, and anything that floats is `⟦drawing⟧`, also a text box whose words follow.
- In `.ppt`, pictures, shapes and objects are marked at the end of their slide. Numbers of texts that are stored in the outline, as PowerPoint does for placeholders, get only the mark at the end.
