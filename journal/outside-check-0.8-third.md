# The third outside check of 0.8

A model tester, who wrote none of the product, ran release builds as real processes on one busy machine. Each run was made once. **Nothing saved was lost, no answer had wrong bytes, and no link followed demand.**
There is one fault of the product, [B3802](bugs/b3802-some-blocks-are-a-spare-copy-short.md), and two of the judge, [B3800](bugs/b3800-the-judge-missed-changes-of-guard-on-demand.md) and [B3801](bugs/b3801-one-batch-breaks-r7-on-amble.md).

## Under raids

`check_history.py raids --servers 150`. That is too small for this load: the network filled, and most later publishes were rightly told so.

**On 2db8b19d,** with the cores full 33% of the time: 167 keys and 10,023 fetches, of which none failed. Three copies were back within 37 s, busy and idle differed by at most 0.6%, and none of 444 tokens was lost.
The slowest 1% of fetches had 6.5 s added on steady lanes, and 9.6 s with default settings. **18 of 19 promises were kept. R7 was broken 7 times,** all on `pocket`:

- Six are B3801, one batch on `amble`. The idle twin was ahead in three, and the busy one in three.
- In one, a look fell between the twins' changes from `stroll` to `amble`. The busy one had its new link already. At the next look both new links had brought the same 24,973 bytes. One such case cannot show whether a busy twin tends to change first.

**On the earlier 3fafa2de,** with the cores full 28% of the time: 186 keys and 11,187 fetches, of which none failed. Three copies were back within 26 s, and busy and idle differed by at most 0.8%. 18 of 19 promises were kept.
R7 was broken 13 times, all by B3801: each is one batch on `amble`. The idle twin was ahead in seven, and the busy one in six. In that step each link's total was its twin's, or one batch more.

## What the judge has learnt

Each has doctored records in `test_judge_calm.py`, and a plant for real ones. They need a network with no faults, and so are not part of `raids`.

| Promise | Run | Verdict |
|---|---|---|
| An arrived story opens with no traffic | `quiet`, on 2db8b19d | Kept: no read for 100 KB or 4 MB, and 15 for a file that had not come |
| `clean` removes the name and keeps the pixels | The same | Kept for JPEG, PNG, MP4 and MOV, by ffmpeg and through a fetch |
| Every block has two spare copies, or three | The same | **Broken** (B3802). Among 40 holders, 8% had under three at 13% full, and 2.2% had one at 54%. Two blocks briefly had none, while their keepers were among six or seven holders |
| A plan with a port is kept | `plans`, on 2db8b19d | Kept: at most 84% of the share, with 20 visitors and two servers killed eight times |
| Holds | `holds --whole`, on an earlier build of 0.8 | **Broken 15 times** by the end of the hour, while the machine stalled. See below |

**The hold** ran for a whole hour, with the date of every process shifted so that a mark came sooner. Four clients asked 3 s apart. All began within a second of the mark, and ended within 1.5 s of the last, busy or idle.
Both fetches and the publish that met the first mark went on across it, and the publish paid once. A fetch of 4 MB took a median of 12.5 s, where the lane needs 12.2.

Other work stalled the machine for up to 2.7 s in the second minute, and 14 s in the fifteenth. After the latter, two clients went back to `reader` until the next mark, as the manual says of a line that cannot carry the lane.
One was busy and one idle, and over the hour they received 91.3 and 91.2% of the lane. The other two got 98%. The judge has no excuse for stalls, so the run should be repeated on a calm machine.

## Promises, and what nothing checks

The brief's P1 to P7, and the rules and promises in [the judge's tables](../scripts/history/README.md), were compared with today's README, changelog and manual. For the rest only a test's existence was looked up.

| Promise | What is missing |
|---|---|
| A hold of four hours, a hold that ends a visit, and a hold under raids | No record is judged. The simulator has holds |
| A plan holds "in any 31 days", and through a wrong clock | Real processes show two minutes. The rest is simulated or calculated |
| P4 at full size, and on a monthly plan | Only scaled down. A real disk of 400 GB has never been repaired |
| Spare copies are renewed within 27 days, and after a loss of 4% | No real disk is read after either |
| Reading ahead takes about 2 MB, and ends after 8 s | Only simulated. The judge sees only stories that have arrived |
| `clean` on HEIC, AVIF and WebP, and on real cameras' files | Only its own tests, with the product's own search |
| R7 from the guard's end, and finer than a second | The record has only the clients' counts, once a second |
| P6: changes of guard ignore demand | Checked only on `pocket`, and only from three changes |
| Hiding among 65,536 clients or more, and 2 million readers | Models and projections |
| Translations say what the English does, warnings included | No person has read them |
| Windows, macOS, Safari and phones | Wine at most |
