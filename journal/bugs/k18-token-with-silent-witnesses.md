# K18: a token whose witnesses are silent is lost (open)

**Found by** the history check: about one token in 1,600 under faults.
A tester, a model, lost 7 to 14 of 48 with round trips of 300 ms and a witness failing every three seconds, on a loaded machine. Some of those were only in doubt.

**Cause.** The client gives up a token that too few witnesses sign for, and erases it with the one that then paid.

**A token that was shown cannot be kept.** Two couriers have seen its key beside the stripe's name. A home that keeps the key therefore proves to either of them which file it published,
and a later stripe that the token pays for is linked to this one. Two spying couriers could bring that about at will, by calling the witnesses silent. Safety comes before half a megabyte.

**Not built.** The client could ask a courier which groups answer before it shows a token. That makes the loss rarer, but witnesses can still go between the question and the payment.
It costs every publish an errand, and tells a courier ten bits of tokens that later publishes will show.

**Test.** `setbacks::known_bug_k18_…`.

## Two attempts, and why no whole fix is possible

Both were built, and run on that test and on the loss of a random third.

| Attempt | The known bug's test | 20 stripes after the loss |
|---|---|---|
| Never give a token up | The publish fails | Fails after 95 s |
| Do not erase a token that was given up | The token is kept | Published in 73 s |

The first breaks PUB9. The second leaves in the home a key that couriers saw beside the stripe, so a seized home proves a finished publish. Neither was landed.
A tenth can hold six of a token's witnesses, and they can stop just after it is shown. With the stewards down, no seat moves. The client can then only wait without end (PUB9), keep a shown token (R22), or lose it (PASS5).

**K41 is alike.** Witnesses see the same from a home whose randomizer is gone and from a thief whose first stripe is whole: one token, and a second name. Signing breaks PASS8, and refusing costs the token.

## The part that had a fix

That argument covers witnesses who stay silent. But after ten tokens had paid, the client gave the next one up at the second refusal, so a brief restart lost it. Each token now waits 10 s, which is what such a stripe costs more. `setbacks::a_token_outlasts_a_restart_of_its_witnesses` shows it.

## Waiting for the seats to move

With the stewards up, the seats move after the grace period, and the token then pays. So a client was built that gives up no token until the grace period and 30 s have passed. It ran in the simulator, on 63 servers with the usual five minutes.

| Outage | Now | With the wait |
|---|---|---|
| Six of a token's witnesses, stewards up | 14 s, 1 token lost | 303 s, none lost |
| The same, stewards down | 14 s, 1 lost | 333 s, 1 lost |
| A random third, 20 stripes | 91 s, 3 lost | 387 s, 3 lost |

It works in the first case only. In the third the stewards drop nobody for 15 minutes, since over a quarter are silent. In all three the publish stands still for five minutes, where GET5 promises an end after one, and two lying couriers could do that to any publish. It was not landed.

No wait under a minute reaches the new seats. So in such an outage a client must stand still (GET5), fail (PUB9), or lose the token (PASS5).
