# B204: `follow` passed over a listed address whose prefix was damaged

**Found by** the second tester of the clients, a model. It is the twin of B23.

**Cause.** Only a whole prefix began a search.

**Fix.** Letters that have an address's checksum count as a damaged address. B23's rule, a long run of the alphabet, would take any key in the message for one.

**Limit.** An address that is damaged in both its prefix and its body is not seen.

**Test.** `a_listed_address_whose_prefix_is_damaged_is_not_passed_over`.
