# B138: in Markdown, `<td nowrap>` was taken for prose

**Found by** the viewer tester, a model, while trying to break the fixes. The cell was shown as source above its table, so a figure stood under the wrong heading.

**Cause.** The fix of B72 takes a tag for text if its attributes are bare words, as in `a<b then c>d`, and knew only four that need no value.

**Fix.** It knows HTML's usual ones.

**Shown by** `lists_formulas_and_styles_keep_their_meaning`.
