# B3025: on Windows, bridges depended on the clock, and on which authorities the machine had fetched

**Found by** reading `rustls-native-certs`.

**Cause.** On Windows it drops authorities that are not valid by the system's time, before our own check can try other dates. A fresh Windows also has few, and fetches the rest only for its own programs.

**Fix.** On Windows, Mozilla's authorities (`webpki-roots`) are added to the system's. They carry no dates. Other systems list theirs whatever the time, and keep the say over whom they trust. The certificate guards only a bridge's secret path.

**Left.** It has not been run on Windows or under Wine. The list is as old as the program.

**Test.** `certificates::tests::lets_encrypt_is_known_…`, which runs the same code on Linux.
