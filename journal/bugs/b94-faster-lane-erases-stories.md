# B94: a faster lane erased kept stories

**Found by** the connectors tester, a model. A `pocket` reader had kept two memos. After one offline start on `reader`, both were wiped, and nothing had taken their place.

**Cause.** The library planned which stories should be in memory, and freed all others at once. The faster lane made five newer, large stories eligible, and they got the
memos' room without having arrived. A second follow (B53) or a burst of large posts did the same.

**Fix.** The plan now says only what to fetch. A story that has arrived stays, in memory and on the disk, until stories that have also arrived need its room,
counted by their true size. Planned stories go first, so one feed still cannot push out the others. Nothing here depends on what was opened (R21).

**Cost.** Unfinished downloads come on top, so memory for stories can at worst double for a while.

**Test.** Simulator, `feeds::keeping::a_faster_lane_evicts_nothing_for_stories_that_have_not_come`.

**Turned down.** Evicting when a download begins keeps memory exact, but a story that never completes would still erase others.
