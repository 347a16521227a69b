# B246: `steward admit` cannot change the address of a server that answers at both

**Found by** a tester of the latest fixes, a model. B240's fix caused it. A server that listens on every address stayed listed at its first, though all stewards admitted the other.

**Cause.** `wait_for_move` in `steward/signer.rs` turns such an admission into an approval, which waits until the old address is silent. The command says so.

**Not fixed,** and it has no test.
