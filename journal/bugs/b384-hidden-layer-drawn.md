# B384, B385: a PDF's page was drawn wrongly, with no notice

**Found by** the seventh tester of the clients, a model.

**B384.** A black box on a layer that was switched off covered the text, because the renderer asks for no annotation's layer. Such an annotation is now hidden in the excerpt.
Where it is no object of its own, or the whole file is drawn, it is still drawn and the page is called incomplete. Test: `a_note_on_a_layer_that_is_off_is_not_drawn`.

**B385.** After the number `--5` in a line's instruction, the renderer dropped the rest of the page. We cannot make it go on, so the rest is still not drawn.
But the content and its forms are now read once more with an operator added at the end, and the page is called incomplete if that is not reached or if text is skipped. Test: `content_that_the_renderer_breaks_off_is_admitted`.
