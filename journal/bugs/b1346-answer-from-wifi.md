# B1346: an answer given on Wi-Fi also counted on a cellular line

**Found by** a model tester of the clients.

**How it showed.** The site began a visit of 248 MB with no question.

**Cause.** The stored answer did not say which kind of line it was for.

**Fix.** It does, and "not metered" is asked once more on a line that looks metered.

**Tests.** `it_asks_again_on_a_cellular_line`.
