# B5023: one holder could fill every server's line for second seals

**Found by** a model tester, on real processes. A holder replayed one permit at 150 calls a second, and publishes failed with "the network is busy".

**Cause.** The line had 32 turns for all callers, and a permit was worked for as often as it came.

**Fix.** Beside the 32 common turns, each operator has four of its own, up to 256 in all. A stripe and nonce get one seal, whose answer all repeats share for five minutes. Clients draw a nonce for each try, so an honest repeat never gets an old refusal.

**Not done.** A permit does not name the server that it is for, so it can be replayed once at each. Naming it would not stop anyone who has a pass, and would refuse clients of 0.8. Sixty-four operators together can still take every turn.

**Tests.** `gangs::second_turns`.
