# B97: copies of a home's secret and tokens were published

**Found by** the connectors tester, a model.

**How it showed.** `saved-tokens` and `secret` got keys from a backup folder, a pipe and `--exec`.

**Cause.** They were bare bytes, known only by their place.

**Fix.** The secret is now text with a prefix, which the search of B20 finds anywhere. A client rewrites the old form when it starts. Tokens are known by the checksum of their file's first record, at the start of any file, pipe or member of a container. That refuses a steward's ledger too.

**Cost.** Version 0.4 calls the new `secret` damaged. A copy that was made before the upgrade is not recognised, nor are tokens that were joined to the end of other bytes.

**Tests.** `secrets::copies_of_a_homes_secret_and_tokens_are_refused_and_a_refused_pipe_costs_nothing` and `homes::an_earlier_versions_secret_is_kept_and_marked`.

## Second fix: a copy of 0.4's `secret`

Its 32 bytes look like any others, but the publisher's home knows its own. A file, member or pipe of that size is compared with it by hash, so the worker never holds the secret.
Another home's is known by its name, `secret`, if it has 32 bytes that are not text.

**Cost.** A stranger's file of that name and shape is refused too. Another home's copy that was also renamed cannot be told from noise.

**Test.** `secrets::a_copy_of_an_earlier_versions_secret_is_refused`.

No fix is possible for the renamed copy: it is 32 random bytes, as any key or hash is. [B258](b258-tokens-in-a-solid-archive.md) finds tokens and the home's own secret at any offset.
