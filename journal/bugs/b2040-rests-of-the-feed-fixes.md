# B2040, B2041: what the fixes to feeds left (open)

**Found by** a model tester of the fixes, on real processes.

**How it showed.** Followers on 0.6 listed two withdrawn twins as current. A story that was announced after a start waited up to 184 s.

**Cause.** Such a correction stores the full mark, which 0.6 does not know. `next_task` holds back even a story that was heard in the broadcast.

**Fix.** None has been tried.

The tester also disputes that B1241 has no fix: a refusal would end the wrong answer.

**Tests.** None yet.
