# B2041: a story that appeared after a start was held back

**Found by** a model tester of the fixes, on real processes.

**How it showed.** A story that was announced after a start waited up to 184 s.

**Cause.** `next_task` applied the [wait after a start](b1244-stories-wait-after-a-start.md) to all of a feed's pages and stories.

**Fix.** What appears in an edition that the client was there to hear does not wait. Every follower who is online reads it then, so the time says nothing of a start (R20). Older stories wait as before.

**Turned down.** Sparing whatever has `heard_at`: that includes editions up to five minutes before the start, whose reads would follow the start. Counting from the process's start: its line may come up later, so it counts from the broadcast's first item.

**Test.** `feeds::starts::a_story_that_appears_after_a_start_…`.
