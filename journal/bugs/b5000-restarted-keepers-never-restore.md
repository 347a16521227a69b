# B5000: keepers that had just started never restored a lost stripe

**Found by** a model tester. Eight founders were lost during a growth, and the other holders restarted. Whole stripes stayed without a saved column, and the file was gone once its spare copies ran out.

**Cause.** A keeper looked for orphans once, a grace period after its start, among the labels that it had read by then. The loss then counted as handled. A restore that failed was not tried again either, and a copy ended by its date alone.

**Fix** (`spares/restoring.rs`).

- Each copy is looked at when its label is read, against the roster that the server started with. That one still lists holders that were revoked while it was down.
- A copy that may be its block's last is *owed* until the block is known to have others. Failures are tried again, and an owed copy does not end. `Spares::duty` says so, and says "unknown" until all labels are read.
- No roster shows wiped holders. So before a copy ends, or gives way to another spare copy, its keeper asks the holders, and saves it if none has the block.

**Secrecy.** The question shows the holders a keeper, but only of a copy that then goes. It is asked for every claim that ends, even if another claim keeps the copy. Otherwise a holder could give the block to all, and know the keepers by their silence (C5).

**Cost.** One read and three small calls for each copy that ends. Invented blocks have no holders, so they look like last copies. All such restores therefore share a 64th of a keeper's slots, and 104, in 30 days. One saved column is enough for repair to save its stripe.

**Left.**

- Beyond that allowance a last copy does not end, but in a full keeper a newer copy can push it out. A saved block can always take its slot (C7).
- An operator that gives many invented blocks can use the allowance up, and make keepers say that they are restoring.
- A loss that no roster shows waits for repair's scrub, or for the first of the stripe's copies to end. That takes about nine hours on average (calculated).

Charging those restores to the giver would not help: with weekly restarts no keeper knows the giver after 27 days (R14). And an invented stripe looks just like a real one whose holders were all wiped. So that stays.

**Tests.** `raids::last_copies::b5000_…` (three), and `open_bugs::known_bug_b5000_…` for invented blocks.
