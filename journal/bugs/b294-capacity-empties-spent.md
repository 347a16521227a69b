# B294: a change of capacity emptied `spent`

**Found by** the fourth operators' tester and the fourth core tester, both models.

**How it showed.** All holders grew in one stop, after a few passing outages. Every one then knew no spent token, with no line in its log, and a copy of a home spent its tokens again.

**Cause.** The new file got the old one's records only if they took under 45% of it. That counted outdated records, which come back at each opening. `notices` took the same path.

**Fix.** No record is dropped. A larger file takes them all. A smaller one is made once the server has forgotten enough outdated ones, and until then the old file stays in use. So it does if the new one cannot be made.

**Cost.** After a shrink, the files can pass `capacity` by their old size: `spent` only if its live records do not fit, and `notices` also until its next write.

**Tests.** In `volunteer::records`: `no_change_of_capacity_loses_a_record` and `a_file_shrinks_once_its_outdated_records_are_forgotten`.
