# B415: a secret is not found in an object of Git or a `data:` address

**Found by** the seventh tester of the clients, a model. A `.git` folder is published only with `--hidden`.

**Cause.** The search opens zlib only in a PDF's stream, and base 64 only in a mail's attachment.

**Fix.** `;base64,` is one more mark. The mark of zlib has two bytes, which come by chance everywhere (B410), so it counts only at a stream's start, where a loose object has it. A pack is walked object by object. A difference is searched as it is stored, so a secret that Git has split between a difference and its base is still missed.

**Tests.** `a_secret_is_found_in_an_object_of_git` and `a_secret_is_found_in_a_data_address`.
