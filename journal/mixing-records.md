# Mix records among their pages

**Problem.** `spent` and `notices` showed in which order their records came ([B5037](bugs/b5037-disks-and-homes-show-an-order.md)). A write may go only to a free page, the file may be nine tenths full, and 0.8's pages must still open.

| Option | Result |
|---|---|
| Erase freed pages, and no more | Not enough. A full page still holds 70 tokens that came together, and the one that is not full holds the newest |
| Give each record a page by its hash | Not built. With records of up to a page, no such layout keeps the promised capacity, and a split still shows history |
| Shuffle the new record with the emptiest page and a random one | Not built. Each record of the last page is then the newest with odds of about 1 in 100, in place of 1 in all |
| Put the new record on a random page, and move a random one from there to the emptiest | Chosen. It is the inside-out form of a Fisher–Yates shuffle, exact for records of one size |

Pages that show more than they should are *untidy*: those with forgotten records, those that a crash left with one record twice, and those of 0.8. Once a minute they are dealt out again, 64 at a time, and then erased.
A page of 0.8 is known by the order of its records, which was ascending and is now descending. So no format changed, and 0.8 still reads the file.

A free page is erased only once no used page is untidy. Of two pages with one record, either may be in the cache alone.

**Cost.** A token took one page's write, and now takes two, and two erasures, with the same one flush. A batch draws up to 16 pages. An idle holder writes a page of noise to each file every minute, so that the file's time dates nothing.
A forgotten record no longer survives by chance on an old page, so a page that rots loses its records until peers send them again, as the design always assumed.

**What remains.** A file with too few free pages packs new records together until the next tidying. The records of a batch of over 16 share pages. A disk that is taken between a flush and the erasure shows the last write.
