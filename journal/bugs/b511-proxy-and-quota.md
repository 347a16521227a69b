# B510, B511: two settings that were misread in silence

**B511.** With `ALL_PROXY` set for Tor, the client connected directly. It could have used the proxy, or refused. It refuses, and names the flag to add.
A proxy brings another set of guards, so a variable would move a client between them from one shell to the next. And most `HTTPS_PROXY` values are not SOCKS5, so a refusal was needed anyway.
`--no-socks5` answers for one start only, since a remembered answer would bring the silence back. A command that finds a direct client already running can only warn.

**B510.** `--bandwidth 2TB` was 2 TB each second, which is no limit. A size with no `/s` is now refused on the command line, as is any rate over 800 Gbit/s, and the error spreads the amount over 31 days.
`server.toml` is read as before, since `12 MB` there may be meant, and 0.5 stored `2TB` as `16000000 Mbit/s`.
