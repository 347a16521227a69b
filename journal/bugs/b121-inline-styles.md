# B121: inline styles were dropped with no notice

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** The library stops at the first declaration that it does not understand, and only style sheets brought a notice.

**Fix.** Declarations are read one at a time, and any that is not obeyed brings the notice.

**Shown by** `lists_formulas_and_styles_keep_their_meaning`.

**That was not enough,** as a tester of the client, a model, found. `vertical-align:5pt` and `display:block` change figures with no notice, since a style is judged by its name and not its value.

**Second fix.** A style counts as obeyed only by name and value. A length raises or lowers text, `display:block` sets it apart, and `!important` wins. Test: `styles_shift_no_figure`.

That made an exponent of text that was nudged by a pixel, and of whole blocks, as the third viewer tester, a model, found. A length now counts from 2.5 pixels, and only within a line.
