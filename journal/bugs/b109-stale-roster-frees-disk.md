# B109: a new holder deleted the store that had just been made

**Found by** the upgrade tester, a model. A stopped guard was made a holder, and its volunteer ran `server reset`. At the start it gave that empty store up, and later raised a false disk alarm.

**Cause.** It believed its saved roster, in which it was still a guard.

**Fix.** A guard gives its store up only after it has caught up with a majority of the stewards. One that has done so and is then made a holder, with no restart, has the alarm of B13.

**Cost.** A guard keeps its empty store while the stewards are down.

**Test.** End to end: `volunteer::a_server_gives_up_its_store_only_once_the_stewards_say_that_it_is_still_a_guard`.
