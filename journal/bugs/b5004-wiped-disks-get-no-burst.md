# B5004: savings were not used when lost holders came back empty

**Found by** a model tester, on real processes. A tenth of the servers were reset and restarted. Repair kept to the steady rate, and after 31 minutes about 650 blocks had one copy, with the savings untouched.

**Cause.** Repair's need came only from the holders that were off the roster. A wiped disk, an old one, and a revocation before a restart all showed none.

**Fix.** Each holder counts the copies that its surveys find missing, and an emptied one those that it has promised to fetch. That sets the pace where the roster does not explain it. Guards hear of a wiped disk, and lend less.
[The pace of repair](../repair-pace.md) has the options.

**Cost.** A burst goes on for up to 200 s after lost holders have come back whole. A holder that falsely says that it lacks blocks can make others spend their savings, as one that keeps leaving could before.
If repair outlasts its 25 minutes, the savings that are then booked follow what is still missing, and so may follow reads.

**Left.** Guards hear only of holders that leave or are wiped. Visits do not give way after old disks, or after a revocation that came before the guard's start.

**Tests.** `repair::plans::b5004_…` (three) and `repair::capped::b5004_…`.
