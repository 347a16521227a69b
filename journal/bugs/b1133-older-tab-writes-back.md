# B1133: an older tab brought back replaced bridges

**Found by** a model tester of the site.

**How it showed.** A change of lane in tab A stored its old bridge over the one that tab B had set.

**Cause.** Each tab wrote its whole copy of the settings.

**Fix.** A tab writes only what the reader changed, in one transaction, and starts with the stored bridges. Other tabs take new bridges at once, or stop. The single file's sealed bridges had the same fault, and are now written only when they have just been chosen.

**Tests.** `an_older_tab_brings_back_no_replaced_bridge`.
