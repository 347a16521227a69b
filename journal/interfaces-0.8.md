# Each feature through each interface, in 0.8

**Question.** On sizes that nothing was tuned to, do the command, the SDK, the page and the site take equally long?

**Mostly.** Listing, searching and opening a zip's member take the command 30 to 60% of 0.7's time. **Saving 20 MB takes 37 s, where 0.7 takes 28.** No job failed, and no check found a wrong result.

## Method

`scripts/interfaces.py DOCUMENTS --runs 3 --capacity 384MiB`, unchanged, on a release build of 24cbdc95 and four cores. It has 30 servers and no raids. Publishers are on `newsroom`, with no delay.
Readers are new default visitors with 80 ms round trips, eight at once. Each does its jobs in the order feeds, save, list, search, zip.

The documents were Rust 1.95's HTML: `std`, `alloc`, `book`, `reference`, `error_codes` and `unstable-book`. The small folder has 30 files of 5.9 MB, and the large one 4,692 of 167 MB, or 27 MB as a zip.

| Run, in order | What it had | The cores' busy share while reading: median, most | The run's own share: median | The delay line's lateness at p99 |
|---|---|---|---|---|
| A | The `driven` example as it is, beside other work | 85%, 99% | 25% | 3 ms |
| 0.7 | 0.7's command alone, by a copy of the script without the other three | 12%, 45% | 9% | 0 ms |
| B | A copy of `driven` that calls `Service::browse` | 27%, 89% | 26% | 2 ms |

Much of the other work in A had idle priority. Publishing the large folder filled all four cores in every run.

## Results

Seconds. Readers' cells are the median / the worst of three. Each publish ran once in a run.

| Run B | Command | SDK | Page | Site | 0.7's command | [0.6's four](measurements-0.6.md#each-feature-through-each-interface) |
|---|---|---|---|---|---|---|
| Publish 10 KB | 1.0 | 0.9 | 1.3 | | 1.0 | 1.0, 0.9, 1.3 |
| Publish 20 MB | 8.1 | 8.3 | 8.7 | | 7.7 | 7.5, 7.0, 7.5 |
| Publish the small folder | 2.2 | 2.4 | 2.9 | | 2.5 | 1.2, 1.0, 1.6 |
| Publish the large one | 20.5 | 20.8 | 21.3 | | 19.3 | 11.5, 10.4, 11.6 |
| Save 10 KB | 0.8 / 0.8 | 0.7 / 0.8 | 1.0 / 1.1 | 1.1 / 1.3 | 1.0 / 1.1 | 1.1, 1.1, 2.9, 3.3 |
| Save 20 MB | **36.6** / 36.6 | **36.4** / 36.4 | **37.6** / 37.9 | **37.2** / 37.4 | 27.8 / 28.0 | 27.0, 27.9, 27.4, 29.3 |
| List, small | 0.8 / 0.9 | 0.8 / 0.9 | 1.0 / 1.0 | 0.9 / 1.0 | 2.1 / 2.4 | 2.6, 2.3, 2.8, 3.1 |
| List, large | 0.9 / 0.9 | 0.9 / 1.0 | 1.0 / 1.1 | 1.1 / 1.1 | 2.2 / 2.8 | 2.2, 2.2, 2.3, 2.2 |
| Ten results with snippets, small | 2.2 / 2.2 | 1.5 / 1.6 | 1.1 / 1.1 | 1.9 / 2.3 | 7.4 / 8.3 | 7.0, 5.3, 12.2, 11.8 |
| The same, large | **5.7** / 5.8 | 2.9 / 3.3 | 3.1 / 5.7 | 3.8 / 4.4 | 9.5 / 9.6 | 10.3, 8.9, 15.6, 14.1 |
| A file in the small zip | 1.7 / 1.8 | 1.6 / 1.6 | 1.8 / 2.0 | 2.0 / 2.2 | 3.1 / 4.3 | 3.1, 3.4, 3.7, 4.1 |
| In the large one | 2.5 / 3.0 | 2.5 / 2.9 | 2.6 / 2.7 | 2.6 / 2.7 | 6.5 / 10.1 | 7.9, 7.8, 7.8, 7.5 |
| One feed, until its story has arrived unasked | 9.9 / 34.0 | 26.2 / 42.0 | 10.4 / 29.5 | 1.2 / 18.3 | 12.8 / 48.4 | 2.1, 27.1, 20.4, 33.3 |
| Thirty feeds | 57.9 / 60.2 | 58.2 / 58.3 | 57.6 / 59.5 | 60.4 / 60.4 | 66.5 / 68.8 | 61.7, 59.8, 60.6, 59.4 |

0.6's figures are means of two, with other documents and ten cores. Its small folder had 1.1 MB. So compare the folders' rows with 0.7's column.

| Run A | Command | SDK | Page | Site |
|---|---|---|---|---|
| Publish 10 KB; 20 MB | 1.4; 8.5 | 1.0; 8.9 | 1.5; 9.4 | |
| Publish the small folder; the large one | 2.7; 23.9 | 2.6; 21.9 | 3.1; 25.3 | |
| Save 10 KB | 0.7 / 0.8 | 0.7 / 0.8 | 1.2 / 1.3 | 1.2 / 1.4 |
| Save 20 MB | 36.5 / 36.5 | 36.5 / 36.6 | 37.6 / 37.6 | 37.5 / 37.5 |
| List, small | 0.8 / 1.1 | **1.5** / 1.7 | 0.9 / 1.0 | 1.0 / 1.1 |
| List, large | 0.9 / 0.9 | **1.4** / 1.5 | 1.1 / 1.2 | 1.1 / 1.1 |
| Ten results with snippets, small | 2.1 / 2.3 | **4.0** / 4.2 | 1.2 / 1.2 | 2.4 / 2.6 |
| The same, large | 4.8 / 5.6 | **5.9** / 5.9 | 3.5 / 6.1 | 4.6 / 4.9 |
| A file in the small zip | 1.6 / 1.7 | **2.4** / 2.5 | 1.9 / 1.9 | 2.1 / 2.4 |
| In the large one | 2.6 / 3.2 | **4.7** / 4.7 | 2.9 / 2.9 | 2.7 / 2.8 |
| One feed | 21.8 / 30.3 | 38.4 / 42.0 | 1.3 / 45.8 | 3.3 / 18.3 |
| Thirty feeds | 58.1 / 58.1 | 58.2 / 58.3 | 57.9 / 61.7 | 58.5 / 59.5 |

## The gaps

**The worst gap in A was the SDK's, and its cause is the example.** `crates/sdk/examples/driven.rs` opens a key with `Client::open`, which does not [read ahead](reading-ahead.md). The command calls `Service::browse`, as the manual tells an app to.
With that call the gap was gone in B. **The example still has the old call,** so the script gives A's column for the SDK until its `list` job has this line in place of two:

```rust
let browser = listed.insert(service.browse(&FileKey::find(key)?).await?);
```

**The worst gap left is the command's search of the large folder:** 5.7 s against the SDK's 2.9. It was not traced. The command opens the key anew for its search, while the other three keep what their listing opened. That is a likely part of it.

**20 MB is a third slower than in 0.7, through every interface.** A visit's burst is now [576 KiB/s](flat-timetable.md) in place of 864, and 20 MB need 33.9 s at that rate.

One story's spread is no gap: a story that nobody opens is fetched at a random time (R20).

## Limits

- Three readers in a cell give no p99, and 0.7 did not take turns with 0.8. Its run had two readers at once.
- The script compares each saved file and the zip's member with the original. Of a search it checks only that ten results came, and of a listing that it is not empty.
- Readers use the keys that the page published. The command's and the SDK's own publications of these inputs are not read back.
- The page and the site ran in Chromium only.
