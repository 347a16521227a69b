# B72: articles and texts changed numbers, or lost text, with no notice

**Found by** a tester of the page, a model: ½ read 12, lists were renumbered, a struck "not" read as plain text, and an update between two rules vanished.

**Cause.** The allow-list was built to keep things out, and nobody had asked what dropping them does to the rest.

| What | Fix |
|---|---|
| Lists | `value`, `type` and `reversed` are kept. A Markdown item keeps its number unless it repeats the last |
| MathML | Fractions, roots and scripts go on one line. Any other layout is replaced by a notice |
| Styles | Striking, raising, lowering and hiding are obeyed, inline and from plain rules, through `simplecss`. Any style sheet brings a notice, as counters and media queries are not obeyed. `cssparser` has a licence that we do not take |
| Hidden text, fields, drawings | A notice in their place |
| Front matter | It needs a field that we know, and names in small letters. Values may be folded or lists. Other fields bring a notice |
| Stray tags in Markdown | A tag counts only if we know it, it has its end, and its attributes are not words. Otherwise it is text |
| Lone carriage returns | They end a line |

Looking for the same mistake found two more in CommonMark itself: it drops a row's extra cells, and reads `[Update]: resigned` as a link's definition. Both are now shown.

**Cost.** Text that a style sheet hides and a media query shows again is left out, with its notice. Comments, links' titles and a code block's language still count as markup.

**Tests.** `crates/article/tests/truth.rs`, which checks every word of 2,000 seeded documents, and the browser case `lines_and_lists_keep_their_numbers`.
