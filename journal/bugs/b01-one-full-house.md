# B1: stripes that were saved in one house were never repaired

**Found by** the history tester and the storage tester, both models. While the couriers were full, files got keys with every copy on middles. Repair turned their blocks down
as invented, and after a few losses the files were gone. One paused middle put 15 of 864 blocks in one house.

**Cause.** Two rules. Writers and the client's check took any three operators, and the room was the sum of both houses. Repair, seals and write-backs took a copy only on the other house's word.

**Fix.**

- `Placement::may_join` is the rule for writers, seals, receipts and a guard's drain: no operator twice, and at most two copies in a house.
- Repair's plan keeps the same limit. Without that it moved a courier's copy to an earlier middle, and undid the write. It gives a house a third copy only while the other takes none, since three
  copies in one house are better than two.
- The room is the least of what the operators and each house can take, so a publish hears "full" before it pays.
- Any other operator's word admits an unpaid copy (`known.rs`), so stripes in one house heal. A write-back or a seal needs two operators that hold the stripe, because an honest courier passes on what one rogue shows it.

**What it costs.** Nothing on a disk tells a stripe that 0.4 saved in one house from one that two servers of that house made up, and a proof of payment must not go on a disk. So two operators who store without a pass
(K42) no longer need to be of different houses. One alone still cannot. A network is full when one house is, and takes no publish while a whole house is silent. A new client turns down a 0.4 courier's
receipts that break the rule, so it may fail to publish while such couriers remain and a holder is down or full.

**Tests.** Simulator: `repair::one_house`, and `holder::a_publisher_accepts_only_receipts_from_where_the_ring_says`. Unit tests in `placement.rs` and `repair/plan.rs`.
`privacy::passes::no_way_of_writing_works_without_a_pass` gave its writer a whole house, and so failed. It now gives it one operator, and `known_bug_k42_a_whole_house_cannot_write_without_a_pass` keeps the lost case.

**Turned down.** Asking for two other operators when the stripe is in one house. A house of three that loses a server has only one other left, and saved data comes first.
