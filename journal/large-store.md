# A large store on a real disk

Every figure for large stores came from made-up disks, or from a table with no slots. So `full_disk` gained `--file`, which gives the holder that is read a real store.
Nine holders with made-up disks keep it company, and one of those is lost. The store was the largest that fitted on the machine, an 8-core AMD EPYC virtual one.

```sh
cargo run --release --example full_disk -- --blocks 520000 --spare-percent 15 --file NEW-FILE --rest-seconds 40 --minutes 3
```

It held 544,596 blocks in 23 GB. Its page cache was dropped every second, but the virtual disk may have a cache of its own, and a spinning disk would be far slower. One run:

| Reads, each checked | Median | p99 | Worst |
|---|---|---|---|
| At rest | 1.3 ms | 2.0 ms | 70 ms |
| Behind 64 whole-ring digests | 0.9 ms | 1.6 ms | 5.1 ms |
| During repair | 1.3 ms | 3.8 ms | 8.1 ms |
| Just after the crash, with repair going on | 1.6 ms | 4.9 ms | 6.9 ms |

It was killed 12 s into the repair, while it was taking blocks. With a cold cache it served again after 0.18 s, with the 555,588 blocks that it had last reported. That is a
kill and not a power cut, and the process is the example's own, around the real server. Every copy was back 100 s after the loss. No holder used over 34% of a core or 68 MB.
Nothing needed mending.
