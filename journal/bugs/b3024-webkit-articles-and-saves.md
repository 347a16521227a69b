# B3024: in WebKit an article's links did nothing, and the single file could not save

**Found by** a model tester, in WebKitGTK.

**Cause.** WebKit runs no listener in a frame without `allow-scripts`, not even the parent's. So pictures never showed either, since the page waited for their `load`. From the disk, a worker cannot read a blob, and the saver took that for a lack of room.

**Built, and removed.** `allow-scripts` for WebKit alone, leaving the frame's policy to stop scripts (35557bdd, removed in 9398c128). It took 20 lines, and links worked. But the hostile article's test plants a refresh behind the parser, and the sandbox let that through. Only the page's own policy stopped it.

**Fix.** The sandbox stays. Where a trial event is not heard, the page lays a clear button over each line of each link, and moves them four times a second. A press counts for what the frame shows at that point. Pictures are polled. The page, and not the worker, tries a local blob.

**Limits.** In a styled article that has just been scrolled, a press can miss. Escape does nothing while the focus is in the frame. None of this has run in Safari.

**Tests.** `links_answer_to_a_press` and `a_hostile_article_runs_nothing_and_calls_nobody` in WebKit, and `the_file_saves_more_than_a_megabyte`.
