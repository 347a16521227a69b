# B259: closing the terminal of a waiting `client start` left the client running

**Found by** a tester of the client's fixes, a model.

**Cause.** The command stopped its client on Ctrl-C and SIGTERM. SIGHUP and SIGQUIT ended it at once.

**Fix.** It listens for those two as well, unless its caller has had them ignored, as `nohup` does. So do `demo`, `bench` and `testnet up`, which also clean up.
On Windows they listen for Ctrl-Break and the console's closing, which was only type-checked.

**Left.** Nothing can answer SIGKILL.

**Tests.** `homes::nor_does_a_start_whose_terminal_is_closed_or_that_is_told_to_quit` and `a_start_under_nohup_outlasts_its_terminal`.
