# A Debian package, and a steward's metrics

## The problem

A volunteer had to unpack an archive and write a user unit, which could touch all of that user's files. A steward learned of trouble only by running `steward status`.

## Where a steward's metrics come from

| Option | Why not |
|---|---|
| Gauges inside the steward's tasks | A second set of rules for what is wrong, beside those of `steward status` |
| Gather on each scrape | With a frozen steward that takes over 10 s, Prometheus's limit, so the healthy one would look down |
| A separate exporter | One more process to keep running and to watch |
| **A thread that gathers `steward status` five times in a grace period** | Chosen |

They are off unless `metrics` is set, and listen only on loopback. Prometheus keeps a history, so they name no server, operator or pass, and room is in whole percents. With them on, a steward asks up to 128 holders two questions a minute.

## The package

`scripts/debian` uses `dpkg-deb` alone, since the program is already built. Each role has its own user. Nothing starts at installation, and a purge keeps the keys and blocks.

- `lintian` gives no error or warning. `systemd-analyze verify` is silent, and `security` rates the server's unit 1.5 of 10.
- `scripts/packaged.py` installs it into an empty root, where its server joins a network. Prometheus 2.42 fired four of the nine rules on real faults, and none on a sound network. For the other five it checks only that they parse and that their metrics exist.
- Under `strace`, a server's first seconds used 70 system calls and two address families, all of which the unit allows.

**Not run:** the units under a running systemd, and the maintainer scripts' restart and stop.
