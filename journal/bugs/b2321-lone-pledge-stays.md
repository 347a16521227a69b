# B2321: a lone pledge stayed if the other backer withdrew twice

**Found by** a model tester of the fix for B2025, on real processes.

**How it showed.** C was lost. B pledged itself and was off for 15 s. A withdrew, backed another change and withdrew again. B returned bound, and the two could revoke no server.

**Cause.** B guessed from A's round whether A had been pledged. Two rounds on, A looked like a steward that had pledged and been released, so B may have signed.

**Fix** (`roster/succession.rs`). A vote names the round since which its steward has made no pledge. Version 0.6 must read it, so that goes where the pledge would be, under a signature that verifies for no key. Version 0.6 looks at an unverified signature only in its own vote.

The same cause held B when it followed A into a later round and pledged again. That pledge was always marked as hiding a signature, and now is only if the votes allow one.

**A wrong guess.** Freeing every renewed pledge whose fellows had never pledged looked simpler. But 0.6 signed with no pledges, so that could split the chain after an upgrade.

**Cost.** About 130 bytes in the list of a steward that has withdrawn. If the one who withdraws twice runs 0.6, the pledge still waits for the third steward.

**Tests.** In the roster, `a_lone_pledge_is_released_however_often_…`, and `a_pledge_stays_if_one_who_has_since_been_released_…` for the other side. The random runs of rivals now count every signature that a steward could have made and forgotten.

**Earlier changes to these tests,** checked by a model that had not made them. The fix for B2025 had lengthened the rivals' runs, and had replaced B1560's case by one with a renewed pledge. The shorter runs are back beside the longer, and so is the first case, with the signature that 0.6 would make. The changes for K45 and K18 lost nothing.
