# B1844: a post failed as "short of room" on a nearly empty network

**Found by** a model tester, in one run on real processes. The simulator shows it on 1 of 8 seeds.

**How it shows.** Of 12 holders, six are dropped. Then the other six go and the first come back, with repair held to 2 KiB/s. A post fails five times of five.

**Cause.** One of the page's randomizers can still be read, but has too few copies to be sealed. A seal gives the same refusal for that as for an upload that gave way to others. Each repeat keeps the stack, so as to spend no token during an outage.

**Tried.** Taking other randomizers as soon as those can be sealed. The post still failed five times of five, since about 70% of those offered were as damaged. Undone.

No promise covers a post after the loss of half of the holders and before their repair. Only the error was wrong, in blaming room alone.
