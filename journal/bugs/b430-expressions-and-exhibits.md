# B430, B431: a PDF's visible note was hidden, and an exhibit's heading became the title

**Found by** the eighth tester of the clients, a model.

**B430.** The fix for B384 read a note's list of layers but not its expression of visibility (`/VE`), which overrides the list. The expression now decides. If it is unsound or has over 100 terms, the list does.
The renderer still ignores such expressions in a page's own content. Test: `a_notes_expression_of_visibility_overrides_its_list_of_layers`.

**B431.** The fix for B383 still moved an early `h1` to the top out of a figure, a table, a list or a block that a style strikes out. It now stays.
The cost: a page that is laid out as a table keeps its heading in the cell, and gets its `title` above. Test: `a_heading_in_a_figure_a_table_a_list_or_a_struck_block_stays_where_it_is`.
