# B303: a silent `--exec` program outlived its failed publish

**Found by** the client tester, a model, as a lead.

**Cause.** Only the thread that read the program could end it, and that thread was waiting for output.

**Fix.** The source holds the program, and `publish` ends it when it fails. Programs that it has started in turn are not ended.

**Test.** `publishing::a_silent_program_ends_with_its_failed_publish`.
