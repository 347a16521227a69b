# B93: paused downloads slowed every other fetch

**Found by** the connectors tester, a model. Beside two paused browser downloads of a large table, 32 MiB took 78 s on `newsroom`, in place of 4.6 s.

**Cause.** A stream's window was counted in stored bytes, so one of well-compressed content held 48 MiB of the 64 that fetches share. Nothing took that back, and other fetches ran on their reserve of 128 KiB.

**Fix.** Windows count content. And when under a quarter of the shared memory is left, a stream whose reader has taken nothing for a second drops its window (`fetch/pausing.rs`). It asks again from where it stopped.

**Wrong at first.** The load tester, a model, found that three downloads read at 300 KB/s fetched their files ten times over. A socket wakes a slow reader only every few seconds, so each dropped a full window again and again.
A window now reopens at 128 KiB, and grows by half of what its reader takes (`slow_streams_fetch_little_twice`).

**Cost.** While memory is short, a stream may fetch 12 MiB twice, and then half as much again as its reader takes. Six streams that are read slowly, and never pause, can still take all of the shared memory.

**Test.** `transfer::fetch::paused_streams_do_not_slow_another_fetch_and_resume_where_they_stopped`.
