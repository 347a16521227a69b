# B450: a browser case clicked beside its button

**Found by** a full run of the checks on a crowded machine. In Firefox, `files_of_one_name_resume_…` never saw "Paused", and the next case failed on what it left behind.

**Cause,** from the screenshot and by reading; it was not repeated. The page was scrolled to its end. A resumed save leaves the list of unfinished ones a moment later, so the page gets shorter and the button moves between aiming and clicking.

**Fix.** The case first waits until the save has left that list, which it did not check before.
