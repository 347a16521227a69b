# B99: `client erase` lost against a service manager

**Found by** the connectors tester, a model.

**How it showed.** With `client run` restarted at once, it waited 60 s, blamed the disk and left the pass.

**Cause.** It killed once, and waited for the home to have no owner.

**Fix.** It kills until it has claimed the home itself, and removes the network file before it lets go, so no client can start there again. One that claims the home just afterwards removes its own two files.

**Cost.** None.

**Test.** `homes::erase_wins_against_a_manager_that_restarts_the_client_at_once`.
