# B1524: styles in HTML are ignored

**Found by** a model tester, before 0.7.

**How it showed.** `vertical-align:super` gave `106`, and two `display:block` spans gave `AnnaBerg`. Struck and hidden text had no mark.

**Cause.** Only a tag's name was read.

**Fix.** Inline styles, and rules for one tag, class or id, give the look and the gaps. Search does not rest on that: where two letters meet at a tag that any rule could style, the line is indexed joined, apart, and without its hidden text. Other selectors do not change the preview. A tall cell now ends with its group of rows, and a field's value is read.

**Test.** `styles_in_html_do_what_tags_do` in `document/tests/saved/`.
