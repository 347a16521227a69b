# The client in a browser

Most news is read on phones, from a link, and our reader was a desktop program. A spike had run the client crates in Chromium by aliasing two dependencies. This entry is about making that a product. The page above it has its own.

## Decisions

**Cryptography is one crate with two back ends.** AWS-LC needs libc. In the spike, `ring` needed clang and did AES-GCM at 28 MB/s, against RustCrypto's 85. A reader never verifies RSA, so that stays native.
We expected dalek's `verify` to match AWS-LC. It does not: it takes second spellings of small-order keys, so one crafted signature would have told browsers from other readers. `verify_strict` errs the other way. We use `verify`, after checking the key's spelling. The comparison runs on x86-64 Linux, with both back ends compiled natively. Four planted faults each failed it.

**Timers and the executor are our own, about 250 lines.** The spike used `wasmtimer` and `spawn_local`. A browser's clock starts at zero, and a visit counts from a mark up to 20 s before its start. `spawn_local` has no priorities, and links must go before work that follows demand. Clippy for the browser's target bars the clocks that panic there.

**A pacer owns the sockets.** In the spike, a throttled client missed 1 to 9% of its ticks without one, and none with. A WebSocket has no back-pressure, so the pacer reports what has drained, and 16 MiB unread end a link. That last limit has no test.

**From the disk, nothing is kept unless it is sealed.** In the spike another local file read the page's storage, and saved documents are such files. We rejected a secret inside the HTML file, which would travel with every copy, and one derived from a passphrase alone, which a guard could guess from the paths.

**The toolchain is conda-forge's Rust 1.96.** It lacks the wasm library for 1.95, and building that takes unstable flags. Packing one build twice gave the same file. Two builds on different machines have not been compared.

**32 bits.** We listed each `as usize` on the reading side, and read the doubtful ones. Each is of a length within one piece, batch or bounded buffer, or of a row number that the page gives. None was changed.

## A locked screen (B710)

Each of the spike's four pauses changed the active guard. The simulator showed three causes, in code that laptops run too.

| Cause | Fix | Without it |
|---|---|---|
| Dead links were found one by one, and each passed for its guard's failure | After a sleep of 6 s, drop all and start afresh | 2 of 4 locks of 20 s changed the guard |
| When the line returned, the first guard whose back-off ended won | That link is refused once, and the best three are dialled | 3 of 4 drops did |
| Three broken links, or one reset answer, ended the visit | A guard is asked again if its steady link broke too | 600 kB took 23 s, not 5 |

For the second we first gave better guards a head start, and kept the link. It seemed to fail, but a reset during the greeting counts as "no guard here", which that rule did not cover either. For the third we first stopped taking a reset for a refusal. Then a guard that hangs up was asked three times.

## Size

The bare client was 1,125 kB gzipped at `opt-level = 3`. It is 729 kB at `"z"`, with ciphers and hashes left at 3 and libdeflate for zlib. With the page's calls it is 1,123 kB, and 912 kB with LZMA.
A made-up roster of 3,000 servers, with 1,000 web addresses, packs to 205 kB. **The first download is 1.27 MB**, against a mark of 1.5. The parsers' 2.8 MB follow at once.

## Waits

`wide_area --line-mbit 20 -- scripts/tab.py time --servers 90`, with 80 ms round trips, Chromium on one core, and servers of the `dev` profile. The machine had 32 cores and **a load of about 90**.

| From a link to 1 MiB saved, 5 runs | Median | Range | Mark |
|---|---|---|---|
| The program, from `client start` | 7.1 s | 6.0 to 7.2 | |
| A tab, site cached | 7.8 s | 7.4 to 8.2 | Within 1 s: met by the medians |
| A tab, first visit | 9.2 s | 9.0 to 10.0 | 8 s: **missed** |

Before visits had a fourth hop, two runs on 60 servers gave 5.5, 5.9 and 7.8 s. So most of the wait is building the first circuits.
The guards took plain WebSockets, which saves a round trip. No network of 3,000 was run. Such a roster moved the first dial from 0.78 to 0.83 s, which is within the noise, and takes 0.08 s to download.
After a lock of 20 s, a save had gained 250 kB in 5.0 and 6.4 s.

## Idle and busy

`scripts/observer/tabs.sh`, at a load of about 100. A busy tab is saving a file.

| 2 s windows | Median bytes, idle and busy | Windows | AUC (95%) | Idle against idle |
|---|---|---|---|---|
| A visit's first step | 1,925,944 | 228 | 0.43 (0.35 to 0.51) | 0.46 |
| Steady `reader` | 78,264 | 156 | **0.60** (0.50 to 0.71) | 0.64 |
| Control: servers 4 ms late | | 72 | 0.97 | |

Single windows differed by up to 5%, idle or busy. `reader` is over the limit of 0.55, but so is its idle control, so these runs show neither a sign nor its absence (B711). Its top feature was when batches left. The faint control had only one run, and no score.

**Not run:** phones, Safari, Tor Browser, a publicly trusted certificate, a frozen tab in Firefox, and a calm machine.
