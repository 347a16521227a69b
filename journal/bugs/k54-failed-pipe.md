# K54: `publish -` gives a key for a pipe whose program failed

**Not fixed.** A pipe's reader sees the same end whether its writer finished or died, and only the shell learns the writer's status.
On Linux the writer can be looked for in `/proc`, but a quick one has gone before the search, so the answer would depend on timing. `--exec` runs the program itself, and has no such gap.

**Test.** `publishing::known_bug_k54_a_pipe_whose_program_fails_midway_gets_no_key`, expected to fail.

Even a status that could be read would not say whether the output is whole. `diff` and `grep` exit 1 after a complete one, and in `failing | gzip | publish -` the writer exits 0.

## A second model reader's verdict

**No fix is possible and no promise is broken, so it is a limit.** The key is for exactly the bytes that the pipe gave (P2). PUB5 promises no key only for a failed `--exec`, and the list of promises names this limit (L2). [Commands](../../docs/reference/commands.md#files) states it.
