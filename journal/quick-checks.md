# Check one area at a time

**Problem.** The only way to run the checks took 30 minutes. One edit to a simulator test rebuilt all 1,100 of them: 280 s of processor time with an incremental build, and 910 s without.

| Option | Result |
|---|---|
| Filter by name | It saves the running, and none of the compiling |
| `cargo-nextest` | Not tried. It gives each test a process, so the end-to-end tests would lose their shared network |
| One test program for each area | Cargo runs programs in turn, which is why [they were joined](test-time.md). A second list of modules, for the quick check alone, could miss one |
| **A feature for each area, all on by default** | Chosen. The area is on the module's own line, and a module with none is in every area. The feeds' tests alone compiled in 110 s of processor time |

`.ci/quick AREA` names the same packages and features in each call of cargo, since another set rebuilds the crates below. It lints beside the tests, in another build folder.

**A trap.** A new `mod` line that is put between an attribute and its module takes that attribute. It happened within the hour, and only the quick check of that area notices.
