# The switch-over

Going from 0.2 took the network down. For 0.4 the rules for tokens and posts change while it runs, so someone must say when, in lists that 0.3 still checks and passes on.

| Where the vote could go | Fault |
|---|---|
| A new field | 0.3 rebuilds the signed bytes from the fields that it knows, so the signature fails |
| After the steward's token keys | 0.3 refuses trailing bytes, and loses the keys |
| A retired pass | A 0.3 steward would copy it with `second`, and so vote without knowing |
| **A pass in the state `Unknown`** | Chosen. 0.3 counts it for nothing. Its `steward status` shows one odd `minority` pass |

Lists do not say which server runs what. The list with the vote marks every older server as silent, so one bit tells a client that all present servers take new frames.
0.3's clients draw the same roster from the same lists, and so look for blocks in the same places.

Waiting for every server would let one absent volunteer block all writes. Dropping a tenth at once is what P3 allows, and they get 12 grace periods first.

A 0.3 server that comes back late stays silent. Its vouchers have another form and label, and its calls other kinds, so no 0.4 server counts them.

## Runs

`scripts/upgrade.py`, with 30 real servers and a grace period of 10 s, on one overloaded machine. A debug build of 0.4 met the release of 0.3.

| Order | Restarts took | No token was taken for | No post for | Slowest fetch | Stripes from 24 copied tokens |
|---|---|---|---|---|---|
| 2 | 227 s | 132 s | 156 s | 2.4 s | 24 |
| 3 | 96 s | 88 s | 70 s | 2.4 s | 24 |

The network switched over within a second of the last restart, every fetch was exact, and no feed forked. A pass with no limit published throughout.
As a control, a build that does not copy spent tokens from 0.3 stored 47 stripes for 24 tokens on 21 servers, and the script failed.

In the first run above, the 0.3 poster paid one token more than its posts needed. 0.3 cannot be told why it is refused, so it may give up on a token that it has offered.
