# B1400: a kill between two writes left a home that connects directly

**Found by** a model tester of links, from reading.

**How it showed.** `--no-bridges --socks5 X` saved "no bridges" before the proxy. While fixing it I found a second way: `Home::save_settings` with an older copy of the settings turned the bridges off, and unfollowing the front page does that beside a paste.

**Cause.** The way of connecting lay in three files, and one flag in a copy in memory decided whether the bridges counted.

**Fix.** `client.toml`, version 2, holds all of it. Every change reads, changes and writes it under one lock, and `save_settings` cannot touch the bridges. The files of 0.6 are read until the first change. A mistake in the file is reported by its line's number, since the parser's own message quotes the line, and so the password. Spaces around a login in its file are dropped.

**Turned down.** A safer order of the three writes: each new setting would need the argument made again.

**Tests.** Those in `sdk/src/settings.rs`.
