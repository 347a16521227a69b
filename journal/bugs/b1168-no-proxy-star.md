# B1168: `NO_PROXY=*` turned off the check for a proxy

**Found by** a model reviewer.

**How it showed.** With `ALL_PROXY` set too, the client connected directly.

**Cause.** An exception that no document gave.

**Fix.** It is gone. `--no-proxy` is the one way.

**Tests.** `a_proxy_in_the_environment_is_never_passed_by_in_silence`.
