# A long PDF's first page

A 6.5 MB filing took 198 s on `reader` before anything could be read. The goal was 15 s, and the aim 6 s.

## Who draws

Only the last of these was built.

| Option | Why not, or why |
|---|---|
| The browser's own viewer | It runs a file's scripts and follows its links, outside the page's policy |
| PDF.js in a sandboxed frame | It reads by ranges already. But `cargo build` would need npm, or the repository a copy of it |
| hayro inside the client | The release build aborts on a panic, and nothing could cap memory or time |
| hayro in a worker process | Pure Rust, with no code for scripts or connections. A crash costs one page |

The worker lives for one page and the client keeps the fetched pieces, so cancelling is a kill.

## What to fetch

hayro takes a whole file, and reads every page's dictionary when it opens one. Those lie all through a file, so handing it
a buffer with holes would have meant fetching nearly everything. It does take a missing object for null. So the worker
follows the index itself, copies one page's objects into a small PDF under their own numbers, and draws that. Encrypted
files needed no extra code.

`examples/compare.rs` draws four pages of each file both ways. The pictures were byte for byte the same on all 56 pages of
14 large manuals, on 888 pages of about 300 other PDFs from the same packages, and on 40 pages of copies that qpdf had
linearized, encrypted or unpacked. Nearly all of these come from TeX or Ghostscript. No scanned filing was tried.

## Result

| Run | Median of 14 files | Range |
|---|---|---|
| First | 10.6 s | 4.2 to 52 s |
| At 872fac7, with the machine's load near 80 | 11.1 s | 4.7 to 54 s |

The aim is missed, and I see no way to it from the reader's side. A piece is the unit that can be verified, and one that
does not compress takes a second. The median first page touches 14 pieces in 8 round trips: the index (up to 6 pieces), the
catalog, the tree of pages, the content, and the fonts. Fetching ahead by guesswork could hide the round trips, about 2 s,
but each wrong guess costs up to a second. Linearized copies of two files needed 3 to 8 pieces where the originals needed 6 and 17.

## Wrong guesses

My first decompression bomb lacked its end marks, and came back as a clean blank page: hayro skips content that does not
unpack, with no warning. The page now says when that happens.

## With a fast start

The lane is then no limit, and the round trips are. A wrong guess costs 37 ms, so the first round also fetches nine pieces from each end of the file.
`page.py time` behind `wide_area` (80 ms), 14 manuals of 2 to 10 MB, one look at each, both builds side by side at a load of 30:

| | Median | Range |
|---|---|---|
| Only what the worker asks for | 6.4 s | 4.3 to 10.0 s |
| Both ends first | 3.3 s | 1.9 to 6.8 s |
