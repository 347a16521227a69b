# B90: an app on the SDK did not claim its home

**Found by** the connectors tester, a model. An app that was opened twice wrote its empty wallet over a period's allowance. Beside the program, it overwrote a kept follow, and stayed online after `client erase`.

**Cause.** Only the program's daemon took the home's lock.

**Fix.** `Service::start` takes it, before it touches a file, and fails with `HomeError::InUse`. The daemon goes the same way, through `Home::claim` and `Service::start_claimed`.
A POSIX lock belongs to a process: the kernel grants it twice, and drops it when any descriptor of the file is closed, as `Home::running` would do.
So the process keeps a list of the locks that it holds, refuses a second claim, and never opens one of them again. Only the program changes its user to the home's owner.

**Cost.** A second copy of an app now gets an error. `client stop` and `client erase` signal an app that runs in that home.
The claim ends with the `Service`, so an app that keeps only a clone of its `Client` is not covered.

**Test.** End to end, `keeping::a_home_has_one_client_be_it_an_app_or_the_program`.

**Turned down.** `flock` would work within a process, but names no owner, and version 0.4 would not see it.
