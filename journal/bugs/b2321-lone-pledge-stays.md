# B2321: a lone pledge stays if the other backer withdraws twice (open)

**Found by** a model tester of the fix for B2025, on real processes.

**How it showed.** C was lost. B pledged itself and was off for 15 s. A withdrew, backed another change and withdrew again. B returned bound, and the two could revoke no server.

**Cause.** Two rounds on, A looks like a steward that had pledged and been released, so B may have signed.

No fix has been tried. A vote could name the last round in which its steward was pledged.

**Test.** `known_bug_b2321_…` in the roster.
