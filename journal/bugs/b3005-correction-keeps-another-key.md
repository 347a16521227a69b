# B3005: a correction went out with another story's key

**Found by** a model tester of the page.

**How it showed.** **Correct** was pressed while another post was going out, and followers got that post's file under the corrected title. Typing another number kept the first entry's key.

**Cause.** The form held a sent post until it was saved, and **Correct** took those values for the reporter's own typing. B73 had patched the same spot for one other way out of it. Nothing tied a filled-in key to the number beside it.

**Fix.** The form empties when a post starts. A post that fails or is cancelled comes back only to an empty form, and leaves again if it is retried or another is begun. What an entry has filled in follows the number, or is emptied if that entry is not listed. The last question, and the command's preview, say whether the file changes, by the feed's own entry.

**Of the same kind.** A post that was saved while the next title was being typed left its key behind. A change during the check, which can take a minute, was ignored. It now stops the post.

**Limit.** A typed key that equals the chosen entry's counts as filled in.

**Tests.** `browsing/correcting.py`.
