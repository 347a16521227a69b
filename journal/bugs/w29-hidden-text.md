# W29: an article's hidden text had no notice

**Found by** the review of 0.6's promises. 0.5 put a notice in the place of hidden text. 0.6 said of every styled article only that it could hide some.

**Fix.** Once the styles are in force, the page asks the browser whether any text is not drawn, and says so.

**Left.** Text in its background's colour, or off the page, gets no notice, and styles can still imitate controls or stall the tab. Only dropping them, as 0.5 did, ends that, and then figures lose their signs and run together.

**Test.** In a browser, `figures_read_as_their_styles_set_them`.
