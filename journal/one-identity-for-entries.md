# An entry has one identity, and stories are worked out once

**Problem.** Since feeds merge, two entries can share a number. The poster, the follower and the page each followed corrections in their own way, by number. Testers found eight bugs there: B1020, B1042, B1044 to B1048 and B1146.

**Decision.** An entry is its title, its first key and the entry that it corrects. `format::feed::versions` groups entries into stories and picks each one's current version. The three other ways are deleted.

| Identity | Finding |
|---|---|
| A random id in each entry | A repeat from another home cannot know it, and old feeds have none |
| Number and mark | A repeat on the other side of a fork is then a new entry, which undoes the correction once the sides meet. No poster can prevent that |
| Title and key | Going back to an earlier text would be the withdrawn entry itself |
| **Title, key and what it corrects** | Chosen. It needs no new page format, and reads the repeats that 0.6 stored as what they were |

**What it costs.**

- A reporter who used 0.6 to post an entry again on purpose, after a correction had named it, now sees it as corrected. The stored entries cannot tell that from a retry.
- A second correction must name the first, and not the original.
- A post reads up to 1,000 entries in place of 20. By calculation that is 50 pages or more in place of one or two, once for the preview and once for the post. Its time was not measured.

## Labels and doubt

A tester then found four bugs in feeds that the checker never makes: B1540 and B1542 to B1544. `versions` mixed places, entries and stories in one pass. It now settles which places are one entry, then which entries are one story, and then each story's current version. Three property tests each try 1,000 tangled feeds.

| For two entries with one number, title and key | Finding |
|---|---|
| Make every mark cover what is corrected | Stored marks and 0.6's followers would no longer fit |
| Take them for one entry | It joins two stories, and correcting one withdraws the other |
| **A second mark, for those entries only** | Chosen. No format changes |

## The checker

`feeds::desks` runs the real clients and servers. Two desks post, correct, repeat any earlier command and close, while holders' notices are swapped between two sets of disks and couriers deny pages. A kept and a new follower visit for 1 to 64 s.
A model of what reporters were told judges each answer and list by eight rules. A change planted in the record breaks each. The page's rows are not in it, but the field that they are grouped by is.

| Code | Seeds | Failed |
|---|---|---|
| 0.6, with the checker's calls adapted | 24 | 24, and every rule at least once |
| The first fix | 200 | 3, by editions (B1047) |
| With each entry keeping its edition | Those 200, and 400 more | 0 |
