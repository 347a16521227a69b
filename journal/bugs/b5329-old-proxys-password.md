# B5329: an app sent one proxy's password to another

**Found by** the clients tester, a model: after `save_settings` with a new proxy, that one got the former's login.

**Cause.** Only the command dropped the login when the proxy changed.

**Fix.** `Home` drops it in the same write.

**Cost.** An app must save the login after its proxy, or both with `save_way`.

**Test.** `settings::tests::b5329_…`.
