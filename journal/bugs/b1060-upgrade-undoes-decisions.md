# B1060: the upgrade from 0.5 undid a revocation and a retirement

**Found by** the operators' tester, a model. A voted on 0.5, A and C stopped, and B voted. A and C then started on 0.6 before any server, and the revoked server and the retired pass came back.

**Cause.** A majority of stewards was enough to sign the first snapshot, although on 0.5 a majority need not know of a decision. B then voted only for what its own tally lacked.

**Fix.** The first snapshot waits for most servers, or for every steward. A steward works out its carried votes against that snapshot, and leaves `roster.toml` and `records.json` alone until those votes are in its journal.

**Not enough alone.** Voting for what the snapshot lacks would leave the server admitted until the late steward is upgraded.

**Cost.** With one steward away, the others decide nothing until most servers are upgraded. Where every steward has run 0.6, the old lists are gone, and people must check the roster.

**Tests.** `stored::two_stewards_sign_no_first_snapshot_…` and `legacy::tests::a_steward_votes_for_what_the_first_snapshot_lacks_…`.

The first of these passed without the fix until it was mended: its stewards had no saved lists, and waited as restored ones do.
