# K42: no rule both heals a stripe in one house and keeps a house from writing (open)

B1's fix lets two operators of one house store blocks without a pass, which 0.4 prevented. The question was whether some rule heals what 0.2 to 0.4 saved in one house, and still refuses them.

**There is none.** Take two networks. In the first, 0.4 saved a paid stripe on middles while the couriers were full, and never repaired it, so one copy of each block is left. In the second, the middles made a stripe up and put it on the same disks.

- The disks are alike. 0.3 and 0.4 keep no stamp, on purpose (R14).
- Nobody else remembers the payment. The couriers stored nothing, and a pass with no limit has no witnesses.
- So the middles of the second network can run the honest program, and every message is the same in both.

Now two of the four middles retire or die. P4 needs a third operator, which must be a courier. A rule that gives it the copy in the first network gives it in the second.
`repair::one_house::a_stripe_that_was_saved_in_one_house_heals_from_one_copy_of_each_block` is the first network, and `privacy::passes::known_bug_k42_a_whole_house_cannot_write_without_a_pass` is the second. Saved data wins.

**Rules that were weighed.**

| Rule | Why not |
|---|---|
| One house's word counts only if two operators have each column | It passes the old test, whose house keeps one copy, and stops no real house. It gives up the stripes that B1 harmed most |
| One house's word counts only inside that house | It passes the old test too, but two rogues still write to their honest neighbours. A house that is full or down to two operators loses its stripes |
| The other house is needed for write-backs and seals | The rogues use repair instead. A stripe in one house could not serve as a randomizer |
| One house's word counts only for a time after the upgrade, or in networks founded by 0.4 | Those stripes cannot move while the other house is full, for however long. And a stripe can come to lie in one house in any network, when the other is lost or its servers change house |

Two operators of different houses could always do this, so 0.4's rule stopped only a pair that the stewards had put in one house.

## A bound is another matter

The argument shows that two operators cannot be refused. It does not show that they cannot be bounded, which is all that R22 asks: real blocks take room on the pair's disks, and invented ones need not.

**An attempt.** Each holder kept a second account for each operator, of the same size as the first. Every seconded copy was charged to its source, and every decode to the operator with the most columns. It ran in the simulator, on eight holders.

| | Without | With |
|---|---|---|
| Copies that a pair with the least budget placed, of 12, 24 and 48 stripes | 863, 1,726, 3,452 | 800, 827, 828 |
| Outages of one holder until honest repair was refused, with disks half full | None in 70 | 17 |
| Real blocks short of a copy 30 minutes after that holder was then lost | 0 | 16 |

So the pair is bounded, but one server that keeps leaving and returning uses up the budgets of honest operators, and real repair stops for weeks. It need not be dishonest. That breaks P4 to protect room, and was not landed.

Refunding a copy when it is deleted as surplus would need each block's source, which no disk may record. A larger budget only takes more outages, and the present one already lets a pair fill a fleet of this size. Write-backs were not charged, so a whole bound would cost more. This half has failed once, and is not shown to be impossible.
