# B462: with one courier left, writes failed as "busy"

**Found by** the eighth tester of feeds, a model, in 3 runs of 3.

**How it showed.** Two of three couriers were down. Posts and most publishes failed as "busy", after a minute.

**Cause.** A publish takes its two randomizers on the word of two couriers, so that no one courier can mark it (R2). With one courier, R2 and PUB9 exclude each other.

**Fix.** The refusal is prompt and true. Once the roster has had one courier for 100 ticks, 5 s on `desk`, a draw fails with `OneCourier`.

Within the grace period the others may still return, so a publish goes on trying for its minute.

**Tests.** `room::with_one_courier_a_publish_soon_says_why_it_fails`.
