# B572: an older copy of a ledger signed a slot again

**Found by** an independent check of 0.6, by a model.

**Cause.** A ledger that parsed was trusted, and never compared.

**Fix.** A steward compares at every start ([catching-up.md](../catching-up.md)). One that missed a draw copies it on its return, so the slot outlives the old copy even while the other voter is down.

**What is left** is B39: every steward that knows of a draw is down or has lost it.

**Tests.** The cases of `passes::handovers` with `Disk::Old`.
