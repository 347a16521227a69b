# B5630 to B5638: more ways past the check for covered text (open)

**Found by** a model tester, against the fixes of B5032 and B5033. No fix has been tried, and there are no tests.

| Id | The file is "checked" with |
|---|---|
| B5630 | A bar in a document that is grouped with what it covers, or that text flows around |
| B5631 | A bar over a PDF's text that was turned into outlines |
| B5632 | A name in a PDF's alternative text or named destination |
| B5633 | A bar on a slide's text outside its stored frame |
| B5634 | A black picture over a slide's screenshot |
| B5635 | A bar on a pattern's picture, or on a scan in strips |
| B5636 | A white box or a crop on a faint scan |
| B5637 | A high black box behind a document's black text |

B5638 is a false alarm: a link on a dark button, or a heading with a shadow, passes for covered text.
