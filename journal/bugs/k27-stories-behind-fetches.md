# K27: a new story waited for as long as fetches filled the lane

**Found by** the history check, with stories up to 246 s late on `pocket`.

**Cause.** Stories took only the place of padding, and a fetch leaves none. R19 promises a story within 60 s of its edition, whatever the reader does.

**Fix.** A story that was announced, or is under 20 minutes old, gets a fair share of its circuit, as pages do. It goes before the stories that still wait for padding, which would hold its circuit and bring nothing.
That applies only if the lane carries it in 30 s (1 MB on `reader`), since one circuit could not bring a longer one in time anyway.

**Turned down.** A share for every story: a new follower's backlog would take a quarter of the lane for hours. A share only after a stalled try: that costs each feed a second turn.

**Cost.** A fetch that meets such a story is slower by the story's bytes, and loses at most a quarter of the lane meanwhile, or half to the front page.

**Test.** `feeds::starved::a_story_is_ready_in_time_while_fetches_fill_the_lane`.

**Not enough,** as a tester of the links, a model, found. Beside a fetch a story gets a quarter of the lane, so 900 kB took 126 s on `reader`, against 57 s when idle.

## Larger stories

Fetches now ask nothing new of a short-lived circuit while it brings its feed's news, so such a story gets the same half of the lane as when the client is idle. Fetches keep the long-lived circuit.

**Cost.** A fetch runs at half speed, in place of three quarters, for less long.

**Test.** `feeds::starved::so_is_one_of_nearly_a_megabyte`.

## The front page: tried and undone

It shares the long-lived circuit with fetches, so its story has a quarter of the lane. It was given that circuit to itself whenever the short-lived one was free for the fetch.
On real processes, 900 kB beside a fetch then took 59 s, in place of 81 s.

But every new reader has the front page. Beside three stories of 900 kB, with no fault, four new readers' fetches of 1 MiB took 62 to 65 s, against 49 to 51 s before. That breaks P3, which is worse than a late story.
The lane cannot carry both in a minute. We expected a followed feed's stories to do the same to a fetch, but in the simulator it came in time.

**Tests.** `feeds::starved::known_bug_k27_…` shows the late story, and `a_megabyte_comes_in_a_minute_…` guards the fetch.

## A followed feed's stories did the same

It had come in time by luck. Once titles came with the notice, `so_does_it_beside_a_followed_feeds` failed on its own seed. On 12 seeds the megabyte took 57.5 to 60.0 s, since the fetch had only the long-lived circuit.
So a fetch now shares the other circuit with news until it has read 256 KiB.

| Shared for | 1 MiB beside three stories (limit 60 s) | 900 kB of news beside a fetch (limit 78 s) |
|---|---|---|
| Nothing | 57.5 to 60.0 s | 62.0 to 69.1 s |
| **256 KiB** | 52.1 to 54.9 s | 68.9 to 72.3 s |
| 512 KiB | 49.0 to 51.0 s | 72.8 to 77.9 s |

Beside many fetches that have just begun, news has a smaller share for longer. That was not measured.

## The front page, again

The same rule now holds for the long-lived circuit, while a short-lived one is free and in good standing. A fetch must stay on both for longer, since short-lived circuits lose time at each change.

| Shared for | 1 MiB beside three stories, in 60 s | 900 kB beside a fetch, in 78 s |
|---|---|---|
| All of the fetch, as in 0.6 | Passes on its seed | Fails on its seed |
| 256 KiB | Fails on its seed | Passes on its seed |
| **512 KiB** | 12 of 12 seeds | 11 of 12 seeds |

So the story can still be late. No value between the two was tried, and nothing was run on real processes.

**Test.** `feeds::starved::so_is_one_on_the_front_page`.

## The values between

| Shared for | Seeds | 1 MiB beside three stories (limit 60 s) | 900 kB beside a fetch (limit 78 s) |
|---|---|---|---|
| **384 KiB** | 12 | 51.8 to 57.0 s | 66.7 to 73.8 s |
| 448 KiB | 12 | 51.8 to 57.0 s | 68.1 to 75.3 s |
| 512 KiB | 12 | 51.2 to 55.3 s | 68.1 to 76.5 s |
| **384 KiB** | 24 others | 51.8 to 56.9 s | 64.5 to 74.6 s |

The seed that had been late at 512 KiB no longer was, since other changes had moved the random stream. 384 KiB leaves both 3 s. All of this is in the simulator.

## Which step a test can show

| Shared for | 960 kB on the front page beside a fetch, 12 seeds |
|---|---|
| All of the fetch, as in 0.6 | 94 to 105 s |
| 512 KiB | 74 to 81 s, mean 76.8 |
| **384 KiB** | 70 to 81 s, mean 75.6 |

So the rule is the fix, and `so_is_one_on_the_front_page` fails without it. The step from 512 to 384 KiB gains less than seeds differ by, and no test fails without that.
A story this near the limit of 983 kB is still over 78 s on two seeds of 12.
