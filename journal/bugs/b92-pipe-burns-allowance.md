# B92: a pipe that did not fit was refused only after spending

**Found by** the connectors tester, a model.

**How it showed.** A slow command printed 6 MiB with 4 MiB of allowance. There was no key, and 1.5 MiB was gone.

**Cause.** The client looked ahead for two seconds, and then paid as the bytes came.

**Fix.** With an allowance, the command reads the pipe to its end first, and gives the client its exact cost. The bytes wait in a nameless file in the home, under AES-GCM with a key that is only in memory.
Reading stops once they exceed the whole allowance. A failed `--exec` and a secret late in a pipe now cost nothing either.

**Cost.** Such a pipe needs its size in room on the home's disk, and goes up only after it has ended. An app that gives the SDK a stream must use `HeldPipe` itself.

**Test.** `secrets::copies_of_a_homes_secret_and_tokens_are_refused_and_a_refused_pipe_costs_nothing`.
