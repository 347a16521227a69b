# B820 to B826: a review of hints, monthly limits, editions and search

Someone who had written none of it tried these on real processes, on an overloaded machine.

## Fixed

**B820.** A resize renumbers the slots, so the old hints stayed in what was now a free slot. Each page is sealed for the table's entries of that day.
With the holder's key, one could leave a few of today's entries out and try the page, and so learn which blocks came later (R14). That works until several of a page's 1,016 slots have changed.
A test found all nine pages on the disk after a shrink. A resize now overwrites them. A power cut can still leave such a page, for the last write, until the next start.

**B821.** A monthly limit passed over connections within the machine. Browsers reach a guard through a web server on that machine, so none of them was billed, and only the planned rate held them back.
Every WebSocket is billed now. The web server's own TLS is not, since the guard cannot see it.

**B822.** `bandwidth = "2 TB"` in `server.toml` started a server with no limit, and `check` advised offering the stewards 100 Gbit/s. B510 had left that, but the file's comment now invites a plan's traffic.
A bare size of 100 GB or more is refused. `12 MB`, and the `16000000 Mbit/s` that 0.5 wrote, are read as before. The error for `2 TB monthly` now shows the spelling.

**B824.** Search missed a word that a calendar's folded line had split, and words after `\n` in a dump that starts with `/*M!999999`. Both files counted as indexed.

## Held

| Tried | Outcome |
|---|---|
| Three of eight holders wiped, and the rest killed, with intact, stale or random hints | 28, 19 and 20 blocks had no copy. All were back within seconds of the restart |
| A network that 0.5 had filled until it refused, then eight kills, damaged hints, and a growth and a shrink that were killed | No block was short, and 30 of 30 files were exact |
| Three holders with 855 GB a month, under two publishers, for two minutes. The date of two jumped by 31, 40 and −400 days | Sent 16 to 22% of their share. Received 102 and 109%, as buffers fill ahead. All 24 files were exact |
| The third of those, killed every 15 s | Received 118%, or about 0.4 MB for each kill. The month's margin is 5.6 GB |
| A changed limit | `server check` warns until the stewards have approved it |
| 22 spellings of an amount | None was misread |
| 16 ways to leave a key in an edition | All were refused |
| `scripts/upgrade.py` from the release of 0.5, once | No promise was broken |
| 53 reproductions of old bugs in storage, feeds and operation | 50 passed, one of them at a second try. Two no longer reach their starting state, and one needs 0.4 |

## Left

B823, B825 and B826 are in the [known issues](../../README.md#known-issues). B823 is from reading the code.

B825 began with a run of B365's reproduction, in which all 576 copies came back but no file could be fetched. It kept no reason, and eight more runs passed.
Its last step kills two of four middles and starts a reader. That step alone took up to 67 s under the same overload, beside at most 17 s on 0.5. As the load fell, it took 4 s against 2.
So the failure was probably the fetch's limit of 60 s. That is not proved.
