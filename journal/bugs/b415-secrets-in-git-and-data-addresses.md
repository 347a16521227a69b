# B415: a secret is not found in an object of Git or a `data:` address (open)

**Found by** the seventh tester of the clients, a model. A `.git` folder is published only with `--hidden`.

**Cause.** The search opens zlib only in a PDF's stream, and base 64 only in a mail's attachment.

**No fix was tried.** The mark of zlib has two bytes, which come by chance everywhere, and Git's packs also hold differences. B410 shows what a weak mark costs.

**Tests.** Two `known_bug_b415_…` in `unpack/tests/samples.rs`.
