# B246: `steward admit` cannot change the address of a server that answers at both

**Found by** a tester of the latest fixes, a model. B240's fix caused it. A server that listens on every address stayed listed at its first, though all stewards admitted the other.

**Cause.** `wait_for_move` in `steward/signer.rs` turns such an admission into an approval, which waits until the old address is silent. The command says so.

**Fix.** `admit` first calls the server at the new address. If it answers there, the next probe will too, so nothing counts as a move back and the address is listed at once. Otherwise it waits, as since B240.

**Cost.** `admit` takes up to 2 s longer if nothing answers at the new address.

**Test.** `stewards::decisions::an_admitted_address_takes_effect_at_once_if_the_server_answers_at_both`.
