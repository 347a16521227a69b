# A last copy is free if others can decode its stripe (B5002)

**Problem.** [Last copies](last-copies.md) were all charged, since a real one and an invented one look alike. In a full network the allowance for the reserve is 2.5% of a disk for each operator, and [honest repair passed it](bugs/b5002-real-last-copies-refused.md).

**Decision.** They look alike only one block at a time. A real block's stripe is nearly always with other operators too. Such a block could already be stored for nothing, by a decode or a write-back, so charging for its copy bounded nobody.
That needs no memory of any loss, so it holds through restarts, wipes and revocations.

| Option | Outcome |
|---|---|
| No allowance for the reserve | Not built. One flood would fill every disk, and saved blocks would stay short |
| Refund a copy that is removed as surplus | Not built. An invented block that is charged at a fallback moves on for free, and would then be refunded without end |
| No allowance in the ranges that lost two holders | Not built. Anyone can invent blocks for a range, so after any two losses nothing would bound it. A restart after a revocation also forgets the ranges |
| Check one block of each delivery | Not built. An operator could mix real blocks with invented ones |
| **Free if other operators have 16 columns** | Built. The table below |

Simulated, with 20 holders of four operators, 2,400 blocks and disks 55% full:

| Loss | 0.8 | Free copies | And the reserve opened to an operator that is left alone |
|---|---|---|---|
| 3 holders, twice, which come back | 15 blocks stay short | | Healed in 24 s, and nothing charged |
| 7 holders | 109 stay short | | Healed in 24 s |
| Two operators | 891 stay single | None | None |
| Two operators and one more holder | Not run | 194 stay single | None |

I had expected the third row to need the opened reserve. It does not: once a few of a stripe's columns have been charged for, the rest are free.

**An offer names only positions,** so a receiver whose budget is used up cannot tell which would be free. A new call would not have reached holders of 0.8. The source asks for a rebuild instead, which names the stripe and already copies a block that someone has.

**Asking less.** The first round asks one holder of each column, which settles most stripes where operators are many. Only the columns that are still unknown go to all three.

**A test changed.** `two_servers_of_one_operator_do_not_second_each_other` gave the pair all 24 columns, and wanted each charged or decoded. Eight are now free, by design. It gives them 16, and wants each charged, with no excuse for decodes.
