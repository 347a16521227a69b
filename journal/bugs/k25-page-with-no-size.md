# K25: a PDF page lacked ink, with no warning

**Found by** the developers, models, in a [comparison with Poppler](../pdf-text.md): 25 of 847 first pages.

**Cause.** The one page that lacked text has no size, so the renderer guesses one. The others differ in links' borders, fonts, patterns or masks, of which the renderer reports nothing.

**Fix.** A page with no size is called incomplete. The comparison was not run again.

**At first not fixed.** The others, since a warning for every link's border would be on most papers.

**Test.** `a_page_with_no_size_is_not_passed_off_as_whole`.

## Second fix

The comparison was run again, on 971 of pdf.js's test files, and the 60 pages that lack most of Poppler's ink were looked at by a model.

| What differed | Now |
|---|---|
| Borders of links, and of form fields that bring no picture | Drawn by `borders.rs` |
| A highlight in a group covered its text, since the renderer isolates every group | The page is called incomplete |
| A stand-in font that lacks a character drew another: `SS-2541` read `SSË2541` | The same |

12 more of those pages carry the warning, 102 in all. The other 55 differ in the shapes of stand-in fonts, in the border of a link that states none or brings a picture, or by what look like Poppler's faults.

**Wrong guess.** That the renderer gives a mask of opacity a backdrop. It is Poppler that does.

**Tests.** `a_links_border_is_drawn_if_it_has_one`, `a_highlight_that_hides_its_text_is_admitted` and `a_letter_that_a_substitute_font_replaces_by_another_is_admitted`.
