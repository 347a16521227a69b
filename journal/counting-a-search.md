# Counting a search's reads

**Problem.** [A search of a million files](large-leaks.md) missed its marks, and its bytes had never been counted. A temporary trace noted each read's stored bytes and its *round*: one more than that of the latest read that had ended.
These are a million notes of 520 bytes from `scripts/leak.py`, on 12 real servers, with a cold client for each figure. The machine was too busy for times.

| Ten paths: rounds, KB | Visitor before | Visitor | Steady before | Steady |
|---|---|---|---|---|
| A rare name | 8, 119 | 6, 248 | 8, 61 | 8, 97 |
| `memory` | 8, 140 | 6, 267 | 8, 121 | 8, 114 |
| `memory device` | 8, 245 | 6, **369** | 8, 205 | 8, 201 |
| `the of and` | 8, 196 | 7, **315** | 8, 196 | 8, 190 |
| `"the kernel"` | 17, 799 | 14, **471** | 17, 723 | 16, 250 |
| `"page table"` | 15, 669 | 13, **511** | 17, 669 | 14, **381** |
| `"free software"` | 15, 737 | 12, **505** | 16, 663 | 14, 300 |

The notes were published anew between the runs, which moves the nodes' bounds. A visitor's round takes about 1.1 s at 80 ms, so **5 s stays missed**, and so does 300 KB where it is bold.

| Try | Outcome |
|---|---|
| Read a step's ten files together | Each had fetched the same nodes: ten times 10 KB at one level. This is most of a phrase's gain |
| Check over 500 likely files in the order of their paths | Neighbours share a piece. Such results are no longer ranked |
| Read all of the index's higher nodes with its root, on a fast link | Two rounds fewer. The nodes above the paths then come in time too, for 128 KB. That is 0.3 s of the link at most, so we took the rounds over the bytes |
| Keep the last paths' leaves | Meant to spare a later step's round. No gain stands out |
| Ask for the page's snippets five to a call | Ten are on their way where two were. Not timed |

## Checking and indexing

We suspected the thread that times each trip to a worker. In a profile of 36,463 documents of 0.8 GB, short-lived threads had 1% of 145 s of CPU, so it stays.
The passes waited in order, though, and stood still 8,192 files past a slow PDF. Those for secrets and the index now keep no order. Plain ASCII skips the look-up of its direction (2 to 4%), and the filter of letters (5%) tries markup less often.
**The gain was not timed.**

## The page's memory

With 20 busy cores a million notes peaked at 941 MB, from 459 before the upload. The threads' heaps had kept the sorter's memory. With that given back, a development build went from 330 to **790 MB**. The upload's own share was not traced.
