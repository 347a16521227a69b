# B258, B259: tokens in a solid archive, and a closed terminal (open)

**Found by** a tester of the client's fixes, a model. No fix was tried for either.

**B258.** `saved-tokens` has no prefix. It is known by the checksum of its first record, at the start of a member. A solid 7z, a cpio archive and a zip that gives sizes after its members show the search no such start.
A prefix would be found at any offset, and needs a new format. Test: `secrets::tests::known_bug_b258_…`.

**B259.** A waiting `client start` stops its client on Ctrl-C and SIGTERM, but not on SIGHUP. A handler for that must stay off under `nohup`. Test: `homes::known_bug_b259_…`.
