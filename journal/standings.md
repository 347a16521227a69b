# New, settled and away servers

## The problem

The roster knew who was admitted and who was silent. Two things went wrong for lack of more.

- Servers that had left counted in the tenth for 30 days. With 44 of 60 replaced, the tenth was 11 of 40 holders, and a half-empty network said "full" ([B3011](bugs/b3011-departed-servers-count.md)).
- After a growth nobody could say where blocks had been, so the death of the founders looked harmless (B3002).

## Where a standing is kept

| Option | For | Against |
|---|---|---|
| A field of the listing, as first designed | It comes into force with the admission | Each change raises the row's version, which voids a person's waiting vote on that server. Settling 2,000 servers takes 2,000 votes, and a snapshot may hold half of them. Version 0.7 takes no table after the first change |
| A row of its own | Votes do not clash | "No row" would have to mean settled in an old roster, and new in a fresh admission |
| **Tags in the stewards' lists** | No format changes. One list settles all at once. "Silent" and "retiring" already work so | A list can arrive a moment after the table, and the newcomer looks settled for that long. A server that is away takes 24 bytes of each list, not 12 |

Only the third was built. The others lost by reasoning.

A steward saves the tag before it votes for an admission. It also follows a majority that calls a server new or away. Without that, one of two stewards who saw an admission could settle it alone, and a restart of two would make the away count again.

## When a server is away

| Rule | B3011's script | B2004 |
|---|---|---|
| After three days of silence | Cannot pass: that is 864 grace periods, and the script lasts 30 | Holds |
| After six grace periods | Would pass | Open again. An outage of half an hour shrinks the tenth, under 21 servers to no bound at all, and the servers then return |
| **After three days, or after six grace periods once replaced** | Passes | Holds |

"Replaced" needs no pairs. A house counts as many servers as were present together in the last three days, and silent ones beyond that are away. An outage adds nobody, so it sends nobody away. If a replaced server returns, the fleet is larger than it has been, which is a growth, and is treated as one.

The stewards pick by id, and afresh each time until a majority agree. The first idea was the longest silent first. But servers that die together reach each steward's limit in another order, and three stewards could then name three different ones.

Only the steward's own monotonic clock counts, and only while it trusts its line. Revocation uses saved dates, which a restored backup can make wrong. The price: if most stewards restart more often than every three days, servers that nobody replaces count until they are revoked, as before.

## When newcomers settle

All together, or the settled ring would be one that never held the blocks. The check in `steward status` is not enough for that. It asks whether a tenth can destroy a file, and passes when 33 holders of 40 still have 17% to move. So the mean must also be at most 5%.

Nor do reports show blocks that only dead founders had: thirty empty newcomers say that all is well. So the settled holders are counted apart, the silent ones included.

While a fleet grows, servers that are away keep their points on the settled ring. Otherwise a raid, followed by replacements, would erase the sign that blocks have lost their holders. Such points can only cause a needless search.

## What still counts a server that is away

- Clients' lists of guards and their paths, so that an outage steers nobody (R9).
- A feed's gaps, which wait for whoever may have had a notice.

## Left

- A disk that grows in place moves blocks too, but its server holds old ones, so it cannot be new. That needs the former points in the roster.
- A lying tenth of the holders can keep servers new for 30 days of one steward's running time. That costs searches, and no data.
