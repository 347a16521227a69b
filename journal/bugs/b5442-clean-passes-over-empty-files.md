# B5442: `clean FOLDER` passed over an empty file in silence

**Found by** a model tester of the fix for B5030, which caused it. A photo of 0 bytes was neither cleaned nor named, and the exit status was 0.

**Cause.** The new listing gave only files with content. **Fix.** It gives all, so such a file is named again, with status 1. It costs nothing.

**Test.** `cleaning::a_folder_gets_neutral_names_and_what_is_not_cleaned_is_left_out`, end to end.
