# B45: a holder that did not answer was counted as one without the block

**Found by** the history tester, a model. With one courier unable to dial out, `check` called a whole file unreadable (9 of 9). With both of its couriers so,
a resumed publish gave up stacks that were paid for, and paid again (3 of 3).

**Cause.** The answer to `Check` was one number for each column, with no way to say "I could not ask". `check` also took one courier's word.

**Fix.** The answer (`CopyCounts`) counts silent rightful holders apart. Every question about a stripe is now `Yes`, `No` or `Unknown`, and is `No` only if it would be so
with a copy at every silent holder, by the word of two couriers. `check` reports `Unknown` as `unknown`. A resumed publish asks again for up to 60 s, and then fails with its checkpoint intact.

Silent fallbacks are not counted. Nearly every column has one when a tenth of the fleet is down, and a randomizer that is really lost could then never be replaced.

**Cost.** The answer grows by 24 bytes when a holder is silent. A client of 0.4 ignores them. A courier of 0.4 does not send them, so two such couriers that are both cut off can still mislead a client.

**Tests.** Leaving such a courier (B44) would hide this bug, so these send only `Check` through one: `holders_that_were_not_reached_do_not_make_a_file_unreadable`,
`one_couriers_word_does_not_make_a_file_unreadable` and `a_stack_is_not_given_up_while_couriers_cannot_reach_its_randomizers`.
