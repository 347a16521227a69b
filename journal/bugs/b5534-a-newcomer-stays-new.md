# B5534: a newcomer stayed new long after its blocks had come (open)

**Found by** [the simulated year](../a-simulated-year.md), in one seed of ten. Among 37 holders of three operators, one was lost and another admitted. The fleet was still growing 180 grace periods later, and had settled a week on. No block was short.

**Cause.** Not traced. It has no test of its own, and may be B2203.
