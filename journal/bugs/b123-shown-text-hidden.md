# B123: visible text was left out as hidden

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** The fix of B72 kept the rules that hide, and dropped those that show again.

**Fix.** All rules count. Past 200 of them, a sheet hides nothing.

**Shown by** `lists_formulas_and_styles_keep_their_meaning`.
