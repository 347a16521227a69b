# B55: tokens that stood out were spent without consent

**Found by** a page tester, a model.

**How it showed.** A home drew while a steward was down. For minutes after its return, tokens without its signature were spent with no warning.

**Cause.** The list of stewards that are down was renewed only on the wallet's own timer.

**Fix.** If a missing signature is excused, every cost and every piece of paid work first asks that steward for its view, through two couriers. A long publish asks again every 30 s. An answer ends the excuse.

The answer does not bring the next draw forward. The draw names the pass, and the steward could tie it to the story that follows.

**Cost.** Such a publish waits up to 10 s for a steward that hangs. After the steward's return, publishing needs consent until the next retry, up to ten minutes later. A returning steward learns that somebody is about to publish, but not who.

**Test.** `absences::tokens_stand_out_as_soon_as_the_steward_whose_signature_they_lack_is_back`.
