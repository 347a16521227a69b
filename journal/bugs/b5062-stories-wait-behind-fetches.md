# B5062: beside many fetches a story did not arrive, or did not open

**Found by** a model tester, on real processes. With 150 fetches a new one was not ready after 90 s, and with 256 a ready one did not open.

**Causes.**

- A fetch may share the news' circuit for its first 256 KiB. That was counted for each fetch, and among 150 all stay that small for 20 minutes.
- Where fetches had no other circuit, each had a turn of its own at the courier, so the story got one in eleven or fewer.
- A story that is in memory waited for one of the 256 places of running fetches.

**Fix.** While more than three fetches wait, they all keep off a circuit that brings news. If there is no other, they share one turn there, as they do beside a publish. Files that have arrived have 16 places of their own.

| In the simulator on `reader`, a story of 200 KB beside 200 fetches | Ready after |
|---|---|
| Before | Over 78 s |
| After | 15 s; beside one fetch it takes 20 |
| On the front page, while a followed feed has the other circuit: with a turn for each fetch, five seeds | 82 to 108 s |
| The same with one turn for all | 37 to 43 s |

**Cost.** While news comes, a crowd of small fetches has one circuit, and so half of the lane. The 16 places may take 2 MiB more.

**Tests.** `feeds::starved::b5062_…`. Both failed without the fix.
