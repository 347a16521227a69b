# B73: a story could be posted for good by mistake

**Found by** a tester of the page, a model.

**Causes.** `ask` wrote its question into a dialog that was already open, so an Enter meant for "Forget the key" answered "Post this?". And the form keeps what was sent until it is saved, so the next story inherited "corrects no. 1".

**Fix.** A question waits for the answer to the last, and opens with the focus on "no". Starting a post for another story empties whatever still holds the sent post's values. A saved post always gives up its "corrects".

**Tests.** The browser cases `a_question_never_takes_over_another` and `the_next_story_does_not_inherit_a_correction`.
