# The measurements behind the threat model

The threat model quotes the main results. These are the full tables, with the older runs and the finer limits.

## Watching a link

`scripts/observer/` captures the packets of real clients and 12 real servers, with one client on each lane. The best of three classifiers then
tells idle from busy in 2 s windows, by sizes, timing and TCP's acknowledgements, in runs that it never saw. The limit is an AUC of 0.55.
Departure times describes the defence.

All ran on otherwise idle AMD EPYC virtual machines. The first three columns date from version 0.2. For the others, six networks shared each four cores.

| Link | `reader` | `desk` | `newsroom` | Fast start | Fetching ahead | `pocket` |
|---|---|---|---|---|---|---|
| Client to guard | 0.51 | 0.50 | 0.50 | 0.49 | 0.50 | **0.553** |
| Guard to middle | 0.51 | 0.51 | 0.50 | 0.53 | **0.56** | 0.53 |
| Middle to courier | 0.52 | 0.50 | 0.51 | 0.547 | 0.52 | 0.54 |
| Margin | ± 0.01 | ± 0.01 | ± 0.01 | ± 0.04 | ± 0.03 | ± 0.05 |
| Control, 4 ms late when busy: lowest link | 1.00 | 1.00 | 1.00 | 0.97 | 0.96 | 0.93 |
| Faint control, 0.5 ms late | 1.00 | 0.71 | 0.77 | 0.91 | 1.00 | 0.94 |

[The journal](random-moments.md#the-runs-behind-the-threat-model) splits the older runs by activity. What remains:

- **Two scores are over the limit,** though not by their margin. Neither came back in [a larger recording](link-scores.md).
- **Frozen couriers probably leave a sign on `desk`'s client link:** 0.55 (0.53 to 0.57). A courier that can also watch that link could use it.
- **A patient watcher may do better.** Given a whole run, the model found that sign in 26 of 32 runs, and a client's busy time beside a busy program in 22 of 28. Chance is half.
- **Before Linux 6.12, work cannot give way to the links.** A build that never gives way scored 0.57 on `newsroom` from middle to courier, and 0.63 for publishing.
- **`desk` has no random delays between relays.** One short set of publishing runs scored 0.60 (0.55 to 0.63) from guard to middle, and its twin 0.50.
- `archive` was not measured, nor was a real wire. On a path slower than the sender's port, Linux paces packets by its own timers, which the program cannot blur.

A run needs root, 4 otherwise idle cores, a C compiler, tcpdump, iproute2 and 4 GB in `TMPDIR`. The last line needs 20 GB on 32 cores.

```sh
cargo build --release && pip install -r scripts/observer/requirements.txt && mkdir runs
for round in 1 2 3; do
  for setting in calm cpu disk stall freeze leaky faint; do
    scripts/observer/record.py runs/$setting-$round.json --setting $setting
  done
done
scripts/observer/score.py runs/*.json --detail
scripts/observer/readers.sh readers 350    # the last three columns
```

## Spying servers

These tests run the real code in the simulator, where a spy reads everything after TLS. The test suite has short versions. The figures are from
the full ones, which need up to 30 GB of memory. **All but the first two rows and the last date from version 0.2.**

```sh
cargo test --release -p shelf-sim privacy:: -- --include-ignored --nocapture --test-threads 1
```

| Question | Result | Control |
|---|---|---|
| Does any of 12 servers see both the reader and a name or ring position of the file, while each hop stalls in turn, in a fast start or not? | None. 3 see the reader, and 7 or 8 others the file | A courier that also asks guards is caught |
| The same, for a made-up key | None | Found as a real leak, in 3 guards of 3 |
| Who ends a circuit whose cell was altered? | Going up, the next hop; coming down, the client. The fetch still succeeds | An untouched circuit stays up |
| Does a mark in a cell travel? | To no server but the marker's neighbour | A middle that passes it on is caught |
| Can a spy time a courier to learn that 48 blocks were just read? 15 settings, some with frozen and slowed holders | AUC 0.46 to 0.54, ± 0.02. **With one circuit among 300 servers and a frozen holder, 0.55. At 20 Mbit/s with stalls, 0.62.** The simulator's whole milliseconds flatter 100 Mbit/s, which scored 0.57 in a finer model | Over 0.9 for a plain cache |
| A guard refuses all but 2 spying middles of its 16. What share of its 300 clients' circuit time do they get? | 12.0%, against 12.7% under an honest guard. No client ran over 6 paths | 99.7% if clients draw new paths |
| Every guard hangs up within 2 s, for 10 minutes and 5 restarts. How many of 20 are dialled? | 8, the client's list | 18 if a restart draws again |
| Copies written with no pass, by publish, direct write, write-back, seal or repair, with a whole house helping | 0 each way | Some each way with the pass |

### A publisher's own guard

A guard hears nothing about blocks. But with a pass and a client of its own it can pick randomizers, and so sees new stripes at each
release, the fixed moment at which holders start to offer them. In the test it stalls one `desk` client in a rhythm, and tries to tell that client's
100 KB publishes from another's. It is trained on labelled publishes, which a real guard lacks. With releases 10 s apart it scores 0.46 to 0.52 (± 0.08), against 0.76 if stripes are offered at once.

**A stall can push a publish past a release.** Stalling for 5 s before every other one scores 0.63 there, and at most 0.51 by calculation with a real network's 150 s.
The evidence grows with each publish. These also remain, and were not measured:

- A guard can slow a long upload before every other release, or watch which fresh stripes get taken.
- **Where under 32 GiB is free, a guard with a pass can measure the room, and so see a large publish being sealed. It sees uploads only once they take an eighth of the room.**
- A holder that restarts offers its new stripes at once. So does one with hardly any older blocks.

## Feeds

| Who | Learns from feeds | Does not learn |
|---|---|---|
| A guard, or a watcher of a link | Nothing more about a follower | What it follows, fetches ahead or opens |
| A courier | One followed feed for each short-lived circuit, and whether a long-lived one takes the front page. From a request for checklists, that the client has just started or woken. In a post: the feed, and when | Who follows or posts, or which stories were opened |
| Every holder, and every client | Each feed's id, the editions in which it posted, and whether it is closed or has copies | Its name, titles or keys, without the address |
| Every holder | At which of a feed's moments it posted: four to an edition. Its 15 acceptors also see the courier, and for how many moments a poster waits and uploads | Any finer time, or who posted |
| Whoever seizes a server | The same notices that every holder has, and those that await their edition | Any address, title or follow |
| Whoever seizes a home | Whether follows are kept, the size set for stories, how many changes await the passphrase, and whether the front page is followed. Two copies of the disk show how much was added between them | Which feeds or stories, without the passphrase. The memory of a running client shows them |

What remains:

- **A guard and a courier together learn follows,** one for each circuit, although the reader has asked for nothing.
- **Outside a fast start, feeds take turns on five paths.** Each courier sees a fifth of them, and can link them by middle and timing.
- A file that the reader asks for or publishes uses both circuits, and its stripes' names link them. So the courier of the short-lived one can link it, or a post, to one followed feed. Asking for a story that has
  partly arrived shows that it was being fetched ahead.
- **A feed links a reporter's stories.** Whoever sees who is online can intersect the periods before its editions. A rare lane makes that quick.
- **A poster's guard together with its courier finds the poster.** A page is an ordinary file, so a guard can also look for its stalls at a holder that logs when the page's blocks are read or written.
  A stall can move a step to the next moment, which tells more the shorter a network's grace period is.
- A courier that leaves a notice out of its checklist makes the client look that feed up, through other couriers. A kept feed that has no entry is looked up at every start.
- Without a fast start, checklists use the first three short-lived circuits. Their couriers can link a recent start to a fetch or publish that shares them.
- Whoever can write to a home can add follows to the kept ones, without the passphrase.
- Lying couriers can delay an entry. If three in a row hide its notice, a follower misses it until the feed's next post, or for up to nine hours.
- A name proves nothing, and a thief with the secret can post, rewrite or close. Those who already follow keep what they have seen, and are shown the fork. A thief with a lying courier can show another closing, which is marked as a fork only if the follower hears both.
- A stolen pass can open as many feeds as it has tokens. With a holder's help, or with two operators alone, there is no such bound. A full network refuses new feeds, and known ones go on.
- A feed pays once for the room that its notice takes, and can then renew it free at every edition. By calculation, what one default allowance buys can add 0.8 KB/s to every
  client's news, which delays stories on `pocket`. Stopping the pass ends that only with its period. A feed that needs more room than holders have left is refused.
- A reporter's story can be longer than it says, or missing. It then never becomes ready. A followed feed can take half of the memory for stories, and most turns at circuits.

| Question | Result | Control |
|---|---|---|
| Can couriers who know every address tell from errands alone whether two circuits have one follower? 40 readers follow 10 of 200 feeds. | AUC 0.49 while catching up, 0.54 afterwards | 1.00 if each circuit polls all its client's feeds |
| A guard follows a feed, and stalls each client for 2 s in every 3 during a random half of the editions, which are 300 s apart. After 20 posts, how does the poster rank among 1,000? | AUC 0.55 ± 0.12 | |
| The guard also has one of the feed's acceptors. It stalls in random 2 s slots, or before a random half of the moments | AUC 0.43 and 0.49, ± 0.12 | 1.00 if it has the courier |

## Disks, keys and the whole store

The first three rows are from version 0.2, with 5,000 files of 1 KB to 1.2 MB on 12 simulated servers. A blind guess at the new stripe is right a third of the time.

| Question | Result | Control |
|---|---|---|
| Files served by the busiest stripe | 21 | 107 |
| Guessing a stack's new stripe by its place in the key or index, or by one disk's slots, counts or missing blocks | 32% to 35% right | 99.9% on a log-like layout |
| Telling whether two blocks came together by their slots | AUC 0.49 to 0.51 | 1.00 |
| Stripes over ten minutes old that serve two files or more. Four reporters publish a file every 3 s on 60 real servers: `scripts/publishing.py reuse --every 3` | 225 of 225 | Under 60% in the simulator if picks follow popularity |
| The same in the simulator: a file every 8 s; with clients that quit after each; a file every 30 s | 100%; 100%; **96%** | |

A real network starts with 20,000 seed stripes, which are reused first, so its share takes longer to pass 99%.

`cargo test --test end_to_end seized` searches real disks after publishes, garbage connections, rot and a crash, at the loudest log level. Every store and
block is noise. No file of a server, steward or client holds the text, its name, a key or a stripe name, and no server's log holds a client's address.
