# B507, B432: the browser lays out an article

**Problem.** A tester, a model, saved a page that read 500 for -500, 1234 for 12 and 34, and 210 for ²10, and lost a paragraph behind a media query.
We obeyed five properties of CSS ourselves, and testers kept finding others that change a number.

| Option | Why not, or why |
|---|---|
| Obey more properties | `content`, `position`, `flex`, `white-space` and media queries are most of a browser |
| Sanitised markup in a frame with no origin | The browser would parse a string from an untrusted worker, and the policy does not stop all that markup can do (below). Buttons would need a script in the frame |
| **The same list of parts, with the attributes that styles select by, and the styles unread** | Built. The client checks the worker's names against its lists. The page hands the sheets over as constructed ones, which never import and need no `unsafe-inline` |

We do not filter addresses out of CSS. `--a: \75rl(…)` with `var(--a)` shows that this takes a whole parser, and the frame's policy has to hold anyway.

## What was measured

A listener on loopback, in headless Chromium and Firefox. Each of 29 samples calls it when served as a plain page.

| | Chromium | Firefox |
|---|---|---|
| All samples as an article: with and without a doctype, in a linked sheet, and in Markdown | No connection | No connection |
| The same with `img-src *` planted in the policy | 12 paths heard | 12 paths heard |
| With a host name: mentions in the network's log, against a plain page | 0 against 391 | 0 against 3,589, in the process that has the network |
| `link rel=preconnect`, put into the frame by the test | **Connects** | **Connects** |
| An `iframe`, the same | **Connects**, and asks for nothing | No connection |

I had expected the policy to stop a frame. It does not, so the lists of elements and attributes are no second line of defence: for these two they are the only one.

99,000 styled paragraphs, or 90,000 sheets, showed within 4.1 s on a loaded machine. Safari was not tried.

## What else had to change

- A frame as tall as its content grows for ever under `min-height: 100vh`, and cuts off what is placed absolutely. A styled article gets a fixed frame that scrolls.
- Styles can stretch an invisible Follow button over the text. So Open and Follow ask outside the frame.
- Styles select by place. Nothing is moved or wrapped in a styled article, and a dropped element leaves an empty `template`.
- A page with no doctype may write `top: -6`, so there is a second frame, in quirks mode.
- Saved pages keep their sheets in files. Those come as pictures do: by the folder's list, not by what the text names.
- MathML Core goes to the browser too. Anything else still gets a notice, as Chromium drops the brackets of `mfenced`.

**B432.** The bound on cells was rows times the widest row, which refused an honest table. It is now the places that cells cover.
A row of 1,001 cells above 1,000 empty rows now passes, and both browsers lay it out in a test.
That bound alone was wrong: a browser pays for the whole grid. A plain table of 27 kB, with 3,000 columns and rows, took Firefox 11.5 s, and one of 6,000 took Chromium 8.6 s, on a loaded machine. At 1,000 both took under 2 s. So the grids are bounded too, at four million places.

## Costs

Styles can stall the tab, and can imitate the page's controls within the frame. Hidden text no longer has a notice in its place, only one under the article.
