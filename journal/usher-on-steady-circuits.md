# An usher on steady circuits costs a third more traffic (B802)

**Problem.** With a pass or `--steady`, fetches take circuits that have no usher. Giving one only to some clients would show their guards who they are.

**Decision.** We built it for everyone, measured it, and left it out. Each steady path got one of the visit's three ushers, relays extended to any server, and links opened for twice as long.

| `raid_wait` | Without | With |
|---|---|---|
| KB that servers send for a reader-second: 200 readers on 12 servers. The limit is 120 | 114.8 | **153.1** |
| The same for 60 on 60, at 80 ms | 132.6 | 175.6 |
| Added wait there with no raid, median | 0.65 s | 0.80 s |
| In a raid, p99 | 1.55 s | 1.97 s |

All of the added bytes fall on guards, whose load doubles. Six of the seven tests in `capacity` failed, since fleets no longer carried the clients that they are sized for (S3, NET5). Admission had not been adapted, but could only refuse those clients sooner.
`pocket` still started on 64 kbit/s, but took over 45 s to leave a guard that is cut off from the middles.

Servers on 0.6 also refuse to usher a steady lane. A client that then went without would let any guard strip its usher.

**Test.** `privacy::collusion::detours::known_bug_b802_…`. The help, `client status` and the page say what is lost.
