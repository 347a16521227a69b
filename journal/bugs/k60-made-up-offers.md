# K60: made-up offers made a publish repeat a randomizer

**Found by** a review of the fix for a failing seed, in which made-up names had kept a publish on a tiny store from ending.

**Cause.** That fix took a used stripe after three failed downloads. But the client always tried the first name of an offer, so liars who put theirs first got three failures easily, however many real stripes there were.

**Fix.** After three failures the client asks for the widest offer, shuffles it, and tries up to eight unused names. It repeats only if all fail and the offer also holds a name that it has used, as that of a used-up store does.
With a share `f` of the unused names made up, the chance of a repeat is then `f` to the eighth.

**Cost.** A wide offer leases fresh stripes for up to 30 s. A courier that itself offers only used names can still cause a repeat, since that looks like a small store.

**Tests.** `transfer::publish::made_up_names_make_no_publish_repeat_a_randomizer`, and beside it the test of a store with two stripes.

## A courier that offers only used names

One such courier made a 4 MB publish repeat its randomizers, with or without made-up names beside the used ones.

**Fix.** Before it repeats, the client asks a courier that no circuit ends at for the widest offer, through its other circuit. That offer is signed, and the suspect never sees it.
Taking both stripes from the other circuit's courier would have been simpler, but then one courier would choose a whole pair.

**Cost.** On a store that really is used up, a publish makes these extra picks until it has repeated four times. The courier that passes them on learns that the offers ran short.

**Test.** `transfer::publish::one_courier_that_offers_only_used_stripes_makes_no_publish_repeat_one`, which fails without the fix.

## Two such couriers

If both of a client's couriers lied, they refused to pass the pick on, and the client repeated.

**Fix.** When no running circuit passes a pick on, the publish waits for the next short-lived circuit, and asks through that. The timer brings it anyway, so the link shows nothing (R7), and the paths stay the same (R9).
It repeats only once a whole turn has brought no courier that has not failed so.
One of ten fresh seeds still repeated. Among four couriers, the two drawn for the new circuit were the liar and the one that had chosen the pair's other half. The circuit's own courier is then asked.

**Cost.** A large publish on a used-up store, whose few other couriers are down, waits one turn: 40 s on `desk`, 21 s on `reader` and 131 s on `pocket`. Two liars can add up to a turn each time that both are running.

**What is left.** Liars at the end of all six paths still cause a repeat, or fewer if paths share couriers, as on a small network. Failing instead would stop large publishes on a small network whose other couriers are down.
Before the switch-over no pick is passed on.

**Tests.** `nor_do_both_couriers_together`, which fails without the fix, `a_publish_on_a_used_up_store_waits_only_one_turn_…`, and `known_bug_k60_nor_do_all_that_the_client_has_a_path_to`.

## Why the rest cannot be fixed

Two histories look alike to the client. In one, the store is used up and the couriers off its paths are down. In the other, all that it can reach lie, and pass no pick on. It hears the same offers and the same silence.
PUB9 demands that the first publish ends with a key, R2 that the second repeats nothing, and R9 forbids the new paths that would tell them apart. The last two tests above are those histories.
