# B5030: `clean FOLDER` brought back deleted and hidden photos

**Found by** a model tester of 0.8's command-line client.

**How it showed.** A camera folder held `.trashed-…-IMG_0001.jpg` and `.picasaoriginals/IMG_0002.jpg`. The summary listed both as skipped and advised `clean`, which copied them as `photo-001.jpg` and `photo-002.jpg`. Readers got both.

**Cause.** Two rules for one thing. `clean` had its own walk, which took every file.

**Fix.** That walk is gone. The command asks the publish's own (`Listing`, in the SDK), and names what it skips. The page already passed the summary's files.
A copy has a new name, so no pattern can leave it out later. The command therefore has `publish`'s `--exclude` and `--hidden`. The page no longer tries the originals' patterns on the copies.

**Cost.** A link in the folder is skipped as in a publish, and no longer makes the exit status 1.

**Test.** `cleaning::a_folders_copies_are_of_just_the_files_that_a_publish_takes`, end to end.
