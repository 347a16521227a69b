# B5048: fields for numbers refused Persian and Arabic digits

**Found by** three model testers of 0.8.

**How it showed.** The Persian page counted a PDF's pages in Persian digits, but its field dropped them when typed. The field for a correction's number refused them.

**Cause.** A browser's field for numbers takes the digits of the browser's own language, not the page's.

**Fix.** One rule in `input.js` turns such digits into Latin ones as they are typed or pasted into any of these fields. The smaller faults that were listed with this bug are open.

**Cost.** None.

**Test.** `numbers_may_be_typed_in_persian_or_arabic_digits`, in `scripts/browsing/correcting.py`.
