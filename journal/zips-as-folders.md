# Zips open like folders

**Problem.** One file of 137 KB in a zip of 45 MB took 1,361 s, since the whole zip had to come. Its directory was 15 KB.

## The library

| Option | Finding |
|---|---|
| `zip`, which we had | Not tried for this. It writes the tests' zips, so that two libraries must agree |
| `rc-zip` | Does no I/O, but guesses the names' encoding with `chardetng`. The index stores members' paths, and a guess may change with an upgrade |
| `rawzip` (chosen) | No dependencies, reads at offsets, and hands over each record raw, so overlaps and duplicates can be seen |

`rawzip` reads synchronously. It is given the zip's tail, and a read before that is noted, fetched and tried again.

- Only stored and DEFLATE members are unpacked. They are unpacked in the client, where a panic would drop the link, and so tell a guard who opened the file. Further decoders would widen that risk for rare zips.
- Names that are not UTF-8 are code page 437. An old Russian or Chinese zip with no Unicode field therefore has unreadable names.
- **Wrong first draft:** growth was bounded for each zip by itself, so two layers could grow 40,000-fold. It is now counted from the published bytes.
- A save fetches the packed bytes to the disk and then unpacks them. Unpacking as they come would save room, but could not resume. A subfolder is fetched as one stretch, with whatever lies between its members.

## Measured

`fetch --only` of files of 143 to 161 KB, from a zip of 394 TeX manuals (45.5 MB) in a folder. Cold clients, 18 servers, `wide_area` at 80 ms, a debug build, and a load of 81 to 114 on 32 cores. Starting the client took 3 to 4 s more.

| The first read of the zip's end | Visitor | Steady `reader` |
|---|---|---|
| Its last piece | 4.7, 4.4, 4.7 s | 11.9, 12.2, 11.6 s |
| 1/512 of it, up to 64 KiB (kept) | 3.8, 3.6, 4.9 s | 11.0, 12.1, 11.3 s |

The two were not run in turn, and the load rose between them. A million seeded mutations of a small zip gave no panic, unsound path or wrong bytes.
