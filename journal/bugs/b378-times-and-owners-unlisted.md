# B378: times and owners were unlisted in "checked" files

**Found by** the seventh tester of the clients, a model: a photo's time by satellite, the numbers of a zip's or tar's owner, the time of a comment in RTF, and the name of a group of a mail's recipients.

**Cause.** Each was passed over as structure.

**Fix.** They are listed. So are the source that draw.io keeps in an SVG, the times of changes in RTF, and a photo's height if its position has been removed. Owners' numbers up to 1000 are left out, since they are the same on most computers.

**Test.** `spellings::satellite_times_numbered_owners_times_of_changes_and_names_of_groups_are_listed`.
