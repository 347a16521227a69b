# A bridge is a secret path to one guard

**Problem.** Every guard's address is in the public roster, so a censor's list is ready-made. 0.5's only answer was to bring Tor.

**Decision.** A real web server passes one secret path to `lanternshelf bridge`, which passes the bytes to one guard. Our own TLS runs from the reader to the guard inside, so the bridge needs no trust beyond a watcher's.
Each layer is a `Stream` that hands the link's timing calls down to the socket, so a batch is still held and released in pieces at the lowest layer, and no pacing was written twice.

## How the guard knows its bridge

It must cap the bridge's share, and tell its readers apart.

| Option | Verdict |
|---|---|
| The web server alone, as a reverse proxy to the guard | No program is needed, but the guard would have to believe `X-Forwarded-For` from an address that it keeps on its disk, and the addresses would cross the internet in the clear |
| A signed preamble before the reader's TLS | No further round trip, but a watcher can replay it, and reads each reader's stand-in |
| The bridge's own TLS, marked by ALPN | The mark is in the clear, which hands a watcher of the guard a list of bridges |
| The bridge ends the reader's TLS | One layer fewer, but a seized bridge could then alter links |
| **The bridge's own TLS, with a ticket inside** | Chosen. It costs one round trip between bridge and guard. The guard keeps no list, and a new bridge needs no restart |

The share is enforced where the guard already weighs links by source. A plain cap would let one reader fill it, so the second half is only for sources that hold under an eighth.

## What real web servers showed

- Debian 12's nginx offers no TLS 1.3 unless it is told to, and our build had nothing else. Every test with our own listener had passed. The outer connection now takes 1.2 too.
- Turning the access log off is not enough. Both Caddy and nginx write the reader's address and the secret path to their *error* logs when the bridge is down. The printed settings turn those off, and `scripts/bridges.py` fails without either line.
- Without the match on `Upgrade`, a plain request for the secret path gets 502, where the site gives 404. A chat program's preview would then confirm a guess. For the same reason a line is not a URL.

## Speed

`scripts/bridges.py --blocked`, in turn, on loopback, with a load of about 50 on 32 cores. A direct client in the same place fails to start.

| Seconds | Direct | Caddy | nginx |
|---|---|---|---|
| 8 MiB on `desk` | 16.5, 16.5, 16.5 | 16.5, 16.5, 16.6 | 16.4, 16.5, 16.5 |
| 64 MiB on `newsroom` | 8.9, 8.9, 9.7 | 9.8, 9.7, 8.9 | 8.8, 9.0, 9.8 |

The lane sets the pace, and the slowest bridged run has 90% of the best direct one's speed.

## Proxies and NAT64 (B521 to B523)

A dial's error was reduced to one of four losses, so the proxy's own answer never reached the user. The runtime now keeps the last obstacle for each server, and the status shows it. The carrier is unchanged.
Only a refused login, or another protocol, ends `client start` at once. A proxy that does not listen yet may be Tor starting, so that is said at once and then waited for.
NAT64 is tried only after "no route", so no other client looks up a name. A server's second address is not dialled by clients yet.
`server check` takes the stewards' word that they reach the server when its own try fails. That word can be a grace period old.
