# Hold `field` between shared marks, with middles from the whole house

**Problem.** After its visit, 4 GB took a reader 32 hours. The way out was to restart on `desk`, which needs 4.7 Mbit/s up, and shows a watcher the very second in which a courier sees the fetch go on.

**Decision.** `field` is a steady lane of 320 KiB/s down and 128 up, on which 4 GB take 3.4 hours by calculation. A client holds it for one hour or four, from the next multiple of ten minutes.

| Question | Built | Why |
|---|---|---|
| Whose clock? | The guard's, told to every active link | A wrong clock would make a hold stand out, and steady clients have no welcome to take it from |
| How far apart are marks? | Ten minutes | A visit bridges nearly all of that, at almost the same rate |
| An early end? | Only by stopping the client | It would show when the fetch was done |
| The visit? | It ends as the hold begins | Both would not fit 5 Mbit/s |
| No room, or a narrow line? | Back to its own lane until the next mark | Otherwise a refused hold would be an hour with no service |

## The game

`privacy::holds`: a reader opens a large file in a visit, and 500 clients are on the lane. Real clients give the timings, and the crowd is a model. The score is what a courier and a watcher of all lines give the true reader.

| Way | Score |
|---|---|
| A restart on `desk` | 100% |
| Marks alone | 97% |
| Middles from the whole house alone | 99% |
| **Both** | **35%** |

**Our first guess was that marks would do.** But a steady middle leaves 16 guards of 1,000, and so under one rival among the 42 who share a mark. So a guard may take `field` to any middle.
Its draw is apart from the visit's, since the guard sees these middles, and must not learn the visit's. What remains is the time at which the file was opened, against when each of the 42 started.

## What failed

- **A publish failed at a hold's end.** Stripes that were made for a whole upload cannot go up on `reader`. They are now shipped in parcels after all, [at first a minute late](bugs/b3981-a-minute-lost-at-a-holds-end.md).
- A fetch's window was fixed by the lane that it began on. One that would outlast a mark now gets a window for `field`.

## What is left

- A fetch that takes steady circuits before its mark, as a steady client's does, shows its 16 guards. Waiting for the mark would cure that.
- `field` has no usher. A hold does not outlast a restart or a reload. Nobody has run a whole hour, or a real line of 5 Mbit/s.
