# Offer only randomizers that a seal can complete

**Problem.** Once repair took last copies on one operator's word, a squatter's invented stripes were partly copied, until its budget ran out. A courier's check of an offer asked three other holders, and
one "saved" passed it. The publish then paid for a stack on that stripe, its seal was refused, and it tried the same randomizer twice more before it failed. The `Squatting` scenario showed it on 1 of 14 seeds.

| Option | Result |
|---|---|
| The client drops a randomizer whose seal fails | Not built. The stack is paid for by then, so each bad offer still costs a token |
| Ask about three different columns, and look further on any "no" | Not built. A stripe that is short of 9 columns still passes a quarter of the time (calculated) |
| The pick asks what the seal asks | Chosen. It is one rule for one thing, and the courier's own check is deleted |

**Cost.** A pick asks each of a stripe's holders once, at most 72 small calls where there were 3. It goes on as soon as 16 columns are shown. The seal of that stripe makes as many.
