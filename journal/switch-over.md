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

In the first run above, the 0.3 poster paid one token more than its posts needed. The run did not record where. 0.3's code has three ways, and its own servers can cause each:

- It claims, pays for a page, and then finds too few of its witnesses left to announce it. It keeps no record of that page.
- It erases a token that it has offered for a feed's room, whatever the answer.
- A 0.3 courier shows a token to a minority of 0.3 witnesses. Their tables must be inherited whole, so that token may then pay only for the same stripe.

A later run on 21 servers fits the third: two copies of a 0.3 home each had one publish refused, and 24 tokens stored 22 stripes.

A balance hides the third way, because it counts an offered token as unspent. So the script's 0.3 payer now tries a failed file again, and spends all its 48 tokens in the end.
With orders 3 and 4 it stored 44 and 45 stripes, and the poster paid 2 and 1 more than it needed. 0.3 tries up to five tokens for a stripe whose witnesses do not sign, so each failed stripe can cost four.

| Way to save them | Fault |
|---|---|
| 0.4's servers answer 0.3 differently | They already answer `Busy`, which costs nothing. The harm is done between a 0.3 courier and 0.3 witnesses |
| 0.4's client takes them back | The home still has them, but the witnesses have tied them to a stripe. Nothing can prove that the stripe was never stored (R5) |
| Stop inheriting once a group has under five old witnesses | If two restart together, neither copies the last grace period's tokens, which then pay twice |
| Upgraded stewards hide their token keys from 0.3 | Stewards would have to go first, and 0.3's wallets would show no tokens (R24) |

Only taking 0.3's writes beside the new ones would prevent these, and two sets of rules must never be live. A reporter who upgrades or pauses first loses nothing, since 0.4 refuses before it offers a token.
