# B307: who changed a slide was unlisted in a "checked" file

**Found by** the fourth tester of the clients, a model. So were comments' times in PowerPoint and Excel, a video track's name, and three fields of XMP.

**Cause.** The tables of names lacked them, and took those fields for settings.

**Fix.** They are listed. A track's name is left out if it only says the kind of track, as `VideoHandler` does.

**Test.** `spellings::editors_of_slides_times_of_comments_and_names_of_tracks_are_listed`.
