# B6: a holder that could not dial out held up repair

**Found by** the storage and history testers, both models. With one holder unable to dial and another lost, blocks stayed at two copies for 1,833 s. With two such holders they stayed short for good.

**Cause.** The holder accepted offers and could never pull. After four failures it still accepted eight blocks of each source, and a source passed over a promise only after the
whole 30 minutes. Nor could it offer its own blocks, so a block whose other two holders were both cut had nobody to repair it.

**Fix.** Two parts.

- A holder dials a random server once a minute. If that fails, and so do the stewards and eight more servers, it raises an alarm and answers no steward (`fitness.rs`), so it is dropped and repaired.
  When a steward connects it dials back at once, so an outage in both directions gets no longer.
- For a narrower cut: if a source's offers were dropped for four failed pulls, it offers again, and the next pull gets no answer either, its offers are refused and go to a fallback.
  They stay queued as moves, so the first pull that works ends this.

A receiver whose writes hang is B5.

**Cost.** One handshake a minute for each holder. A holder that cannot dial no longer serves reads once it is dropped. Guards never leave in this way, since each change of guard exposes clients.

**Tests.** Simulator, in `repair::failing`: `holders_that_cannot_dial_are_replaced_and_hold_up_no_repair`, `a_receiver_that_can_dial_only_stewards_holds_up_no_repair` and
`an_outage_that_ends_just_within_the_grace_period_starts_no_repair`. The queue: `a_source_that_cannot_be_reached_is_promised_nothing_until_a_pull_works`.

A receiver that lies is passed over in time too: see [K16](k16-capped-repair.md).
