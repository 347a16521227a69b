# B1729: a form's entries and a slide's chart were left out in silence

**Found by** a model tester.

**How it showed.** An odt form showed "Owner: ", with no entry and no warning. A chart on a slide left no trace.

**Cause.** The preview took its warning from the search's verdict alone. What is searched but not shown counts as read.

**Fix.** A form's entries, ticks and choices show in their places, in odt, ods and odp. A chart, an embedded object or a field of another kind leaves a mark such as `[chart, not shown]`, and any such mark brings the warning. So does a tick that the author set, if the file does not say whether it was kept. The search's count does not change.

**Test.** `a_form_shows_what_was_filled_in` and `a_chart_that_is_left_out_is_marked_and_warned_of`.
