# B5328: an app's pipe that did not fit spent its allowance

**Found by** the clients tester, a model: `publish_source` of a command's output spent 2.5 of 4 MiB, and gave no key.

**Cause.** Only the command held a pipe until its cost was known.

**Fix.** With an allowance, `publish_source` does the same, with the same `HeldPipe`.

**Cost.** Such a pipe waits in the home, encrypted, and goes up only once it has ended.

**Test.** `sdk::b5328_…`.
