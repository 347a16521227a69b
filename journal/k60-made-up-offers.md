# K60: made-up offers made a publish repeat a randomizer

**Found by** a review of the fix for a failing seed, in which made-up names had kept a publish on a tiny store from ending.

**Cause.** That fix took a used stripe after three failed downloads. But the client always tried the first name of an offer, so liars who put theirs first got three failures easily, however many real stripes there were.

**Fix.** After three failures the client asks for the widest offer, shuffles it, and tries up to eight unused names. It repeats only if all fail and the offer also holds a name that it has used, as that of a used-up store does.
With a share `f` of the unused names made up, the chance of a repeat is then `f` to the eighth.

**Cost.** A wide offer leases fresh stripes for up to 30 s. A courier that itself offers only used names can still cause a repeat, since that looks like a small store.

**Tests.** `transfer::publish::made_up_names_make_no_publish_repeat_a_randomizer`, and beside it the test of a store with two stripes.
