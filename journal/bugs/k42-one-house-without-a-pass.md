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

That was not built. It means charging every copy to its source, and not only one that no second operator has. Honest holders then become sources of the invented blocks' further copies, so a pair could use up honest budgets and stop real repair. The charge would have to follow a block from holder to holder, and no disk records where a block came from. So this half is open, and not shown to be impossible.
