# B1441: title in an error (open)

**Found by** a model tester, on real processes.

**How it shows.** A refused correction's error holds another entry's title.

**Cause, from reading.** `PostError::Outdated`, `Shared` and `MaybeCorrected` print titles, against R15 as the judge reads it.

No fix has been tried, and it has no test yet.
