# B383: an article's tall cell was cut, and a quoted heading became its title

**Found by** the seventh tester of the clients, a model. In a table from pandas, the rows after the 255th slid under the wrong headings. A headline that was quoted as a forgery stood at the top.

**Cause.** Spans were kept in one byte. Any early `h1` was moved to the top.

**Fix.** Spans have HTML's own limits, and the bound on cells still holds. A heading that is quoted or struck out stays where it is.
A vertical tab or form feed, which was dropped and so joined two numbers, is now a space.

**Tests.** `a_tall_cell_keeps_its_rows` and `a_heading_that_is_quoted_or_struck_stays_where_it_is`.
