# B256: the demo refused to publish the program

**Found by** a tester of the promises, a model. `lanternshelf demo` publishes the program itself, and failed because that "holds one of Lanternshelf's own secrets". No release had it.

**Cause.** Since B20's fix a secret is found at any offset. In release builds the linker had put a table of hex digits right behind the prefix of an identity key. The demo's test gives it another file.

**Fix.** Each prefix is cut from a longer sentence, so other letters always follow it in the program.

**Turned down.** Passing over bodies that begin with their alphabet in order: a table of decimal pairs would do the same.

**Test.** `files::no_layout_of_the_program_makes_it_look_like_a_secret`.
