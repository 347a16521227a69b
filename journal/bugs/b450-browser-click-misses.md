# B450: a browser case clicked beside its button

**Found by** a full run of the checks on a crowded machine. In Firefox, `files_of_one_name_resume_…` never saw "Paused", and the next case failed on what it left behind.

**Cause,** from the screenshot and by reading; it was not repeated. The page was scrolled to its end. A resumed save leaves the list of unfinished ones a moment later, so the page gets shorter and the button moves between aiming and clicking.

**Fix.** The case first waits until the save has left that list, which it did not check before.

**It came back** in `stopping_asks_and_loses_no_key`, which clicks the Publish tab just after cutting the line. The warning about the line appears above the tabs, and the case then waited for a button on a tab that had not opened. That cause is shown by `a_click_lands_although_a_warning_moves_its_target`, which aims before the warning and clicks after it. With the old click it fails in the same way.
So the first fix mended one case, and not the kind. Now every click is watched: one whose element is no longer under the pointer is swallowed, and aimed again. A click on an element that is covered still goes to the cover, so that fault is still found.
