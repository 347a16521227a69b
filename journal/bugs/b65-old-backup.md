# B65: a backup from before the draw loses that period (open)

**Found by** the feeds tester, a model.

**How it showed.** A home drew its allowance, and was replaced by a backup from before that. It had nothing until the next period.

**Cause.** Tokens' keys are random, and the stewards count a draw once.

**Why it has no fix within the other promises.** The restored home must get either new tokens or the same ones.

- New ones would double the allowance (PASS1). Stewards signed blind, so they can neither cancel the old ones nor learn whether those were spent.
- The same ones must follow from what the backup holds. Then whoever has any old backup can work out the ids of all later tokens, ask the witnesses about them, and learn when the reporter publishes, with no trace and for good (R22). Today that ends with the period of the copy.

A steward can raise the pass, which the restored home then draws. The client names the loss.

**Test.** `setbacks::known_bug_b65_a_backup_from_before_the_draw_gets_the_allowance_back`.

## An attempt

Token keys were made to follow from the pass, the period and their place, and a home with no tokens repeated the draw that the stewards had counted. The known-bug test then got its four tokens back.
A second test gave the pass alone to a new home, after the first had published and erased its token. That home held the key of the very token that the courier had seen pay for the stripe, which breaks PASS10. It was not landed.
A secret in the home in place of the pass changes nothing, since the backup and a seized home both have it.

## What is left, and why

Seeds have since given a backup its own period and the next, with their raises (B1861, B2023). Two cases remain.

- **No backup.** The tokens would have to follow from the pass, which is the attempt above.
- **A backup of a home that had not run since two periods before.** A home that is off does not change, so this has the bytes of a copy taken when it last ran. Whatever it can make, that copy can, and can watch being spent (K47). Seeds for *n* periods would serve a home that lay idle for fewer, and let every thief watch for *n*. A home can lie idle for any time, so no *n* keeps both PASS5 and an end to what a stolen copy shows. We keep two, since a raise mends the loss and nothing mends the leak.

**Checked by another model: it holds.** One way was missing from it. The home could leave its unspent tokens with the stewards, shared among them, and renew that at each check-in. But a home that is seized after a publish and before the next check-in would get the spent token's key back with its pass. Renewing at the publish would tell the stewards when it was. What the first attempt breaks is the erasing of spent tokens (R22) and not PASS10, since salts hide what a token paid for.
