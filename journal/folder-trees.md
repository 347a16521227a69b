# Folders as trees, editions, and Brotli

**Problem.** Version 0.5 read a folder's whole manifest for any listing or file: 23 s for 56,000 files. Correcting one file cost the whole price again. [The format](../docs/reference/format.md#folders) has the result.

## One tree, not two

| Option | Dependent reads for a path | Built |
|---|---|---|
| A B-tree inside the content, read by ranges | Up to 10 at 250 GB, by calculation: each of its nodes costs two of the layout's | No |
| Leaves that name each file's pieces, as in git | 3, and a file saves up to 2 more. But leaves grow severalfold, and a subfolder is no longer one range | No |
| **Labels on the layout's own nodes** | 3: head, node, leaf | Yes |

Depth-first order scatters a folder's own entries, so the list is sorted by folder and then name. `list` puts its lines back in the old order as they stream.
Offsets are sums of labels and are stored nowhere. Otherwise a file that grew would change every later leaf.

## Editions

The first plan compared files, and so needed a hash for each file and a second mechanism for the search index. Instead the writer looks up each *piece* by a print of its content, and takes the old one only if all of it hashes right.
Files, index blocks, leaves and nodes then share one rule, and nothing removed can be passed on, whatever the code above does.

One salt for a publication would have repeated [B502](bugs/b502-changed-source.md): a reused stack still holds the removed piece's ciphertext, and with the salt anyone could test guesses at it. A salt for each run fails the same way.
So each piece of a tree has its own, at 24 bytes an entry with the print. Single files keep one salt, and have no editions.

Leaks hold many duplicates. Taking the first piece with a print would change the nodes above each of them, so the writer prefers the next piece in the base's order.

## Brotli

Bytes as a share of DEFLATE in pieces of 32 KiB, on 2 MiB of each kind from Debian's packages, with the C library:

| Unit, level | HTML | Text | CSV | MB/s a core, for text |
|---|---|---|---|---|
| 32 KiB, 11 | 81% | 84% | 86% | 0.6 |
| 128 KiB, 7 | 73% | 89% | 86% | 19 |
| 128 KiB, 9 | 73% | 88% | 86% | 3.7 |
| **128 KiB, 10** | 66% | 81% | 76% | 1.2 |
| 128 KiB, 11 | 64% | 79% | 76% | 0.6 |
| 256 KiB, 10 | 60% | 80% | 72% | 1.2 |

No level reaches 82% in the old pieces. Level 10 does, but 4 GB would take an hour of processor time. So it gets the first 64 MiB, and level 7 the rest: **past that, plain text and CSV miss the mark**.
The level cannot follow the lane or the machine, since a quote and a resume need the same bytes. A unit that stays over 48 KiB is split, so a PDF's page costs about what it did.

The built writer, on 4 to 8 MB of each kind, against zlib at level 6 under 0.5's rule:

| HTML | Mail | Text | CSV | Office test files | JPEG | PDF | PNG |
|---|---|---|---|---|---|---|---|
| 63% | 69% | 80% | 81% | 59% | 97.9% | 99.8% | 99.8% |

The text and CSV overlap the samples above. With 0.5's threshold of a sixteenth, PNG came to 101.7%, so the threshold is now 3%, and level 10 is tried from half of that. Random bytes grow by one byte a piece.

## Measured

Twelve servers on one machine with a load of 90 to 160 on 32 cores, so times are pessimistic. The trees are generated, with 200 files a folder and no search index. A quarter of the files hold 250 bytes, and the rest nothing.

| A cold client, 80 ms round trips, three runs | A folder's listing | A file of 100 KB |
|---|---|---|
| A visitor, 1,000,000 files | 1.8 to 1.9 s | 3.1 to 3.7 s |
| Steady `reader`, 100,000 files | 2.5 to 2.9 s | 6.2 to 6.8 s |

At 250 GB, a file would need two more nodes. On `pocket`, a listing of the million took 8.1 s, which bounds it at 33 KB.

| Development build | 100,000 files | 1,000,000 |
|---|---|---|
| Processor time of `publish` | 20 s | 178 s |
| Its memory | 59 MB | 672 MB |
| Listing everything | 2.0 s, 26 MB | 14 s, 27 MB |

That memory missed the mark, and so did the client's 587 MB. Each look for changes built a second manifest, and 32 compressing threads kept about 13 MB each.
A look now compares folder by folder, and eight threads compress. With a million empty files and one tar of documentation, the command took 293 MB and the client 299 MB. An edition of that with one changed file stored one stripe.

## Left

- The command still holds about 300 bytes for each file, and an edition about 100 for each piece of its base.
- Nothing over 300 MB or a million files was run.
- A whole fetch of a folder under 4 MiB, and a feed's prefetch, also bring the search index.
- The writer of 0.5 stays, only to finish what it began (R24). It can go once those checkpoints have expired.
