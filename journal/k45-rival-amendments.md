# K45: a steward who signs both sides can split the chain

**Found by** the developers, models, when they designed the chain. **It is open.** `known_bug_k45_a_steward_who_signs_both_sides_does_not_split_the_chain` shows it.

Two majorities of three stewards may share only one, and the two others need never hear of each other. If that one signs both rival changes, each side sees just what it would see in an honest run with the third steward down.
So no rule can refuse it and still replace a lost key with two of three, which is what changes are for. Surviving one liar takes three of four. It needs honest stewards who back rival changes, which the guide tells them not to do.

## An honest steward can forget

A steward saves its signature before it shows it, and a restored one gets it back from the servers. But two stewards who are cut off from everyone can sign a change. If one then loses its disk and the other is down,
nothing that runs knows of it, and the restored one signs a rival if its operator asks. `known_bug_k45_a_restored_steward_signs_no_rival_of_a_change_that_it_signed_while_cut_off` shows it.

Waiting for the other signer would block the replacement of a lost key for ever. Signing only once most servers hold the vote would work, but no stolen key could then be replaced while half of the servers are down,
as in a raid. That is the likelier case, so neither was built.
