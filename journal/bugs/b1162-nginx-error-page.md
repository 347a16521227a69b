# B1162: nginx logged a bridge's readers

**Found by** a model reviewer.

**How it showed.** With the `error_page` of nginx's sample settings and the bridge down, each redial put the reader's address and the secret path in the access log.

**Cause.** nginx logs by the location in which a request ends, and ours inherited the site's error pages.

**Fix.** The location has an `error_page` of its own, for a code that never comes. Guards' settings come from the same text.

**Tests.** `scripts/bridges.py`, whose site now has that `error_page`, and whose logs must show that they are kept.
