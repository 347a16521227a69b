# B365: stripes that were left with one operator were never repaired

**Found by** the seventh operators' tester, a model, on holders of three and of five operators. After two losses every block kept one copy, all with one operator. No copy was ever made, and the files went with the next faults.

**Cause.** A server takes an unpaid copy only on the word of another operator than its source. No disk shows that a stripe was paid for (R14), so such a stripe looks like one that its holder has invented.
The one exception counted servers, at most four, and needed a wiped disk.

**Fix.** Among at most ten operators of holders, the source's own word is enough for a stripe that can be decoded, if losses can explain it:

- for an hour after holders of two other operators have left the roster, or after a start at which they were off it;
- in the first hour of a holder that began with an empty disk, if two servers have been revoked or are off the roster. It cannot have seen them go.

Once four columns are copied, the usual rule takes over.

**Cost.** In those hours, in such a fleet, one dishonest operator can store blocks with no pass, even in the reserve, as two always could (K42). The two cases cannot be told apart, and losing saved files is worse.
Remains of an upload that one operator has 16 columns of can spread then too.

**Turned down.** Going by revocations alone. They stay in the lists, so the rule would be off for good in any small network with a past.

**Not enough,** as a tester of this fix, a model, showed. The lost holders may come back on new disks, so that nobody has left the roster. And a newcomer sees no losses if they were never revoked, or if 0.4 erased the revocations.
So the source's word is also enough for an hour on a holder that finds its store empty where others have blocks for it.

**Tried first.** Any holder that started empty took it in its first hour. That healed all four of the tester's cases, but opened every new network to writes with no pass, which `no_way_of_writing_works_without_a_pass` caught.

**Left.** Outside those hours the stripe keeps its one copy, until a new holder joins: `known_bug_b365_so_does_an_old_one`. So it does among over ten operators, where it takes the loss or absence of most of them.

The last tester, a model, found that a restart ends the hour too, since only memory knows that the disk was empty. Two holders that restarted while they were being refilled stopped at 11 to 32 of 288 blocks, and three more deaths lost the files, in 3 runs of 3. No fix was tried for that, and it has no test of its own.

**Tests.** `repair::one_operator`.
