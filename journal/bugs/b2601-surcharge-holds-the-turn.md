# B2601: a post that waited for its surcharge held up the whole feed

**Found by** a tester of B1840's fix, a model, on real processes. That fix caused it. Another machine's plain post took 797 s, where it had taken 12.

**Cause.** The post now waits for tokens that do not stand out, for up to 780 s. It went on renewing its turn meanwhile.

**Fix.** It does not renew the turn while it waits for tokens. If another machine posts meanwhile, its announcement is refused and it tries again.

**Test.** `setbacks::b2601_…`, seen to fail without the fix.
