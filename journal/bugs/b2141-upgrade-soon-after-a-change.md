# B2141: an upgrade soon after a change of stewards needs them all (open)

**Found by** a model tester, as part of B2024.

**Why it has no fix.** On 0.6, D replaced A in this period. B is down at the upgrade. In one history A and B gave out a pass's allowance while C was down, and D's one try at copying missed it. In the other the pass never drew. C, D and a new home hold the same in both.
Issuing doubles the allowance in the first (PASS1), and waiting stops a sound majority in the second. Waiting costs only time: it ends when B or A runs, when B is replaced, or when A's last keys expire.

The keys date a change only to within two periods, so the wait can also follow a change up to three months old.

**Tests.** `catching_up::ledgers_from_0_6_are_not_taken_…` is the first history, and `histories::known_bug_b2141_…` the second.

**Checked by another model: it holds** for a pass that was granted before the change, in the period of the change. Servers know nothing of draws, and a ledger from 0.6 does not say whose slots it copied. Its records of who served do not date the change either, since C may have been off.

The argument does not cover a pass that is first granted afterwards, which waits too. Serving those would not end the bug, and was not tried. A steward would have to know that no earlier stewards had issued for the pass, and a grant has no date.
