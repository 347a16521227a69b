# B375: the page showed the wrong page of a PDF

**Found by** the seventh tester of the clients, a model. After pages had been deleted with PyMuPDF, two pages showed the same sheet.

**Cause.** A node with as many kids as pages was taken to have one page in each kid. Deleting leaves empty nodes, such as one of 0 pages beside one of 2.

**Fix.** The chosen kid, and up to eight between it and the nearer end, must each hold one page. Otherwise the kids are counted. That is exact for nodes of up to 18 kids.

**Cost.** A page can need eight more small objects at each level of the tree, which come in one round trip and are the same for all pages. The first and last page need none.

**Left.** A longer list that mixes pages with both an empty node and a larger one, away from its ends. Only reading every kid would show that, which fetches most of a long scan for one page.

**Tests.** `nodes_that_deleting_has_emptied_do_not_shift_the_pages`. `known_bug_b375_…` shows what is left.
