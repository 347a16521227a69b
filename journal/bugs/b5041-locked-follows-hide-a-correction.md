# B5041: locked follows hid a correction, and a story opened under another feed's title

**Found by** two model testers of 0.8, at the site and at the local page.

**How it showed.** Before unlocking, a link to a corrected story said "No feed that you follow lists this key". When two feeds listed one key, either entry opened under the newer title, and both counted as read.

**Causes.** Unknown was taken for no. And an open story was known only by its key.

**Fix.** While follows are locked, the card says that it cannot tell, and the site's Stop no longer says that follows are forgotten. Opening names the entry that was chosen, which comes first and alone counts as read.

**Cost.** None.

**Tests.** `while_follows_are_locked_it_cannot_tell_of_a_correction` and `a_story_opens_under_the_title_that_was_chosen`, in `scripts/browsing/seeing.py`.
