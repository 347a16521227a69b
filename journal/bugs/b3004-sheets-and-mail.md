# B3004: previews of sheets and HTML mail changed what they say

A model tester found it on the page of 0.7. This entry covers spreadsheets and HTML. It is partly fixed: see the last section.

## Causes and fixes

The readers were written to find words. What is not a word was dropped, though it can carry the sense.

| What was wrong | Cause | Now |
|---|---|---|
| A red −1,234.50 in an `.ods` showed as positive | The file stores the text as it was shown. Excel's formats had a check for this, and `.ods` had none | A negative value whose text has no minus or brackets gets a minus |
| 13:30 showed as `1899-12-30 13:30:00` | The built-in formats 34 and 35 are times in Chinese and dates in Japanese. So are 52, 53, 55 and 56 | A value below 1 shows as a time. Any other shows its day, and its time if it has one |
| Thai built-in formats showed the stored number | They were not listed | Numbers, percentages, dates and times show in Western form, with the warning |
| Quoted lines read as the sender's | `blockquote` was just a line break | Each line starts with one `>` for each level. A quotation with `border: none` is how Gmail and Apple Mail indent, so it gets none |
| Lists lost their numbers | Nothing counted them | `start`, `value`, `type`, `reversed` and `list-style` count |
| A mail of one picture was empty | Pictures were dropped, and so was a body with no searched text | `⟦picture: its description⟧`, and marks for backgrounds, video, sound and objects |
| Some hidden HTML read as plain | Only `display`, `visibility` and `hidden` counted | So do no opacity, no font size, a clipped box of no size, and `template` |
| A filtered row looked like the others | The settings of rows and columns were not read | Each filled cell starts with `⟦hidden row⟧` or `⟦hidden column⟧`, in all four formats. Hidden sheets were marked already |
| A picture in a sheet left nothing | | Its mark is in the cell under its corner. So is a chart's. Beyond 1,000 empty cells it goes under the sheet, with its address |
| "μg" in the font Symbol showed as "mg" | Fonts' names were not read | Cells and HTML use the mapping of text documents |
| A value under the format `;;;`, or in its fill's colour, looked like any other | A blank result fell back on the stored value, and colours were not read | `⟦hidden by its format⟧`, `[hidden by its colour: …]` or `[in white: …]`. HTML has the last two |
| A shape or control in an `.xls` left nothing | Only pictures and charts were looked for | `⟦shape⟧` or `⟦control⟧` in its cell |

No mark is searched.

## Choices and costs

- A mark on the row's number alone would be neater, but needs a new field that each reader of a preview must heed. Text in the cell cannot be missed. It costs 17 or 20 bytes a cell of the 4 MB that are shown, so a heavily filtered sheet is cut sooner, with the usual warning.
- A mail's HTML version is shown beside its plain one if their words differ. Marks now count as a difference, so more mails show both.
- A tracking pixel gets a mark like any picture.
- A mail that a style sheet's longer selectors give a font size again may be marked as hidden where it is not.

## Tests

`true_sheets.rs` and `true_html.rs` in `crates/document/tests/saved` build their files in code. Each test failed first, except `marks_are_not_searched`, which guards what held before. The samples of the report, and LibreOffice's `.xls` and `.ods` copies of the sheets, were read by hand. No file from Excel itself was at hand, and the `.xlsb` is hand-built.

## What is left

Sheets:
- Text in its background's colour has no mark in an `.xlsb`, or where a condition sets the colour. A zero that its format leaves blank has none either.
- Colours and icons that carry other sense than a sign leave no mark. Nor do merged cells.
- In an `.ods`, a red debt gets no minus if its format puts a dash or brackets around positive numbers too.
- In an `.xls`, drop-down lists leave no mark, and a picture inside a group is marked under the sheet. Comments, text boxes and headers do not map fonts of signs.
- A picture inside a cell's value (Excel 365), in a header or as a background leaves no mark. A picture tied to the page is marked under the sheet, labelled as a text box.
- In an `.xlsb`, pictures and fonts of signs are read but have no test. In an `.ods`, fonts of signs in cells have none.
- The Thai fractions 69 and 70 show the stored number. In the six doubtful formats a whole day may have been meant as midnight.

HTML:
- Text that is moved off the screen, very small, or hidden by a selector of several parts or by `@media`, has no mark.
- A list that counts down with no `start` shows `⟦unknown number⟧`. Other scripts' digits show as Western ones, numbers from CSS counters are lost, and inner lists are not indented.
- Outlook marks an earlier mail only by its header lines, which show as they are. More than 16 levels of quotation show as 16.
- A link's target is not shown, nor what lies in Outlook's conditional comments.
