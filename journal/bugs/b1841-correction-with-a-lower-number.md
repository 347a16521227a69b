# B1841: a repeat called a corrected entry current

**Found by** a model tester, from reading.

**How it showed.** In the simulator, a repeat printed its number while the page that had its correction was lost.

**Cause.** A gap below an entry was taken for harmless. But a shorter branch can have the same entry and its correction under lower numbers.

**Fix.** Any gap that could hold a correction refuses the repeat.

**Cost.** While an older page is lost, a repeat needs `--despite-gaps`, as a new post does.

**Tests.** `feeds::repeats::a_repeat_is_not_called_current_…`.
