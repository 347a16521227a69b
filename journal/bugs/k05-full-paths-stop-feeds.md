# K5: `uneven.py` left a story unfinished

**Found by** `scripts/uneven.py`, which left a listed story unfinished in most runs. There were two causes besides K27, one in the client and one in the measurement.

## Full paths stopped a follower's other feeds

The links tester, a model, named this as a lead.

**Cause.** A short-lived circuit serves one feed for life (R20). Its timer swaps it only for a spare whose path has not been full in the last two minutes.
B46 gave it a successor on its own path, but only if the link had no spare at all. A path that is full still builds, so its spare stood there, was never run, and kept the successor from being built.
The circuit then kept its one feed until a mark lapsed.

**Fix.** A full path counts like a failed one. Three cases follow, and only the timer leads to any of them (R7).

| Case | What happens |
|---|---|
| The link has a free place | A successor is built on the circuit's own path, and probed |
| Spares on full paths take every place | One is probed again. It runs, or is refused and so frees its place |
| The own path has no room for two | The old circuit is closed and the new one run in the same batch, so each hop hands the room over |

**Turned down.** Probing every full path at each turn would add up to four handshakes a turn just when servers are full. Letting an overdue circuit change feeds would tie them together for certain.

**Cost.** While four paths are full, one courier sees all of a reader's feeds in turn, as in B46. A close loses the cells on their way, which are asked for again.

**Test.** `feeds::starved::a_follower_whose_spare_paths_are_full_hears_all_its_feeds`, with and without room on the own path.

## Readers were judged seconds after they came online

I expected those two fixes to end it, but the script still failed in one run of two. Its last wave of readers joins 25 to 35 s before the end, and those who meet full guards come online later still.
They follow the same feeds, and a story counts in the phase of its edition. So a reader who was cut off between a title and its story failed an earlier phase.
In two further runs, the two readers concerned had been online for 10.7 s and 0.3 s, and had their stories 2 to 5 s later. No client can prevent that, and R19 allows it 60 s and a turn for each feed.

**Fix.** In `bench readers`, a reader who has been online for under 60 s at the end gets the rest of that minute for the stories that it lists. They still fail if they do not come.
The readers of the phases that the script judges have been online for longer, so their limit is the same. The script itself is unchanged.
