# K45: a steward who signs both sides can split the chain

**Found by** the developers, models, when they designed the chain. **It is open.** `known_bug_k45_a_steward_who_signs_both_sides_does_not_split_the_chain` shows it.

Two majorities of three stewards may share only one, and the two others need never hear of each other. If that one signs both rival changes, each side sees just what it would see in an honest run with the third steward down.
So no rule can refuse it and still replace a lost key with two of three, which is what changes are for. Surviving one liar takes three of four. It needs honest stewards who back rival changes, which the guide tells them not to do.
