# B5022: idle `pocket` readers silenced servers on plans

**Found by** a model tester, on real processes. With the guide's 2 TB and a port, the stewards dropped three guards of four in 18 minutes. On middles, fetches failed.

**Causes.**

1. A server booked only what it sent, without headers. Its plan also counts what it receives, and richer neighbours pad each `pocket` link for six more circuits.
2. The count of packets made every call wait for the whole debt, which with a port could be half an hour.
3. Links could spend the purses' advance after calls had spent it already. We found that by reading.
4. No simulation had the count of packets.

**Fix.** A server on a plan books that padding, or declines it. It books what its links move both ways, and sheds visits and then clients when that passes its share. Calls keep a twelfth of the rate whatever links owe, half of it for small ones. Links leave the advance alone.
[The design](../links-on-a-plan.md) has the options and costs.

**Tests.** `monthly_plans::*` in the simulator, which now has the real `Quota`, as `visits::plans::*` do. `quota::b5022_…` and `bill::what_comes_in_…`.
