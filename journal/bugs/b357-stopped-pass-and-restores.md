# B357: after an upgrade from 0.4, restores end a stopped pass's tokens (open)

**Found by** the seventh operators' tester, a model. A pass drew on 0.4 and was stopped. After one steward's restore its tokens stood out, and after a second they could not be spent.

**Cause.** 0.4 drew its token keys at random, so a restored steward has a new one until those periods end, as a new steward has ([B271](b271-lowered-pass.md)). It signs nothing for a stopped pass.

**Why it stays.** Tokens are signed blind, so a steward cannot tell an old one from a new one. Signing again would give whoever stole the pass a second allowance after the stop.

**Test.** `passes::stops::known_bug_b357_…`.
