# K17 and K19: why they stay open

Each was read again for a small fix. None of these was built.

| Bug | Fix | Why not |
|---|---|---|
| K17: a reporter on 0.3 loses tokens in an upgrade | Change how it tries tokens | That code is in the old program. [The switch-over](../switch-over.md) has what servers could do, and why they must not |
| K19: with `--no-steady`, a publish after a fetch shows to the guard | Hold a publish until the fetch would have ended on the steady lane | That can take minutes, and undoes what `--no-steady` is for. A steady client, the default, already behaves so |
| | Hold every publish until a fast start would be over | A fetch that the grant shortened can end long after that, and each publish after a start would wait three minutes |

[K14](k52-what-stays-open.md), [K15](k38-guards-that-cannot-be-judged.md), [K23](b77-grants-test.md) and [B159](b159-one-circuit-cannot-publish.md) have their reasons elsewhere, and those still hold.
For K14, a fetch could wait for the next circuit as [a publish now does](k60-made-up-offers.md). On `pocket` that would still pass 60 s, and a key to a missing file would take two minutes to fail.
