# B340 to B342: hand-overs of feeds beside version 0.4 (open)

**Found by** a tester of the fixes of B261 to B264, a model, on real processes. No fix was tried, and they have no test yet.

| Id | How it showed | Cause |
|---|---|---|
| B340 | A holder was off under 0.4 while four of eight were replaced. Another died, and the absent one came back upgraded. It and two more never caught up, and posts failed in 2 runs of 3 | It takes its stale roster for the keepers. Peers that answered as 0.4 are never asked again, so nothing outvotes it |
| B341 | Four holders joined eight on 0.4. After two outages of most holders and eight admissions, a confirmed post was lost, in 2 runs of 2 | Newcomers on 0.4 vote, but do not count as having joined, so the keepers stay the old eight |
| B342 | Ten holders were admitted under 0.4 and not started. After the upgrade two founders died, the ten started, and posts failed | The keepers that an upgraded disk inherits include holders that never ran |

B340 and B341 came with those fixes. They were kept, since the bugs before them lost posts in more cases. The tie-break of B261 also widens B265 to a little under half of the holders.
