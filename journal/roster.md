# The roster: small updates, a ring that a raid does not rebuild, stewards that doubt themselves

Its figures are in `measurements-0.3.md`. This page says why the design is as it is. Only the chosen design was built; figures
for the others are arithmetic, and marked so.

## Updates on a 500 B/s trickle

A reader's link has about 500 B/s to spare. Five lists of 3,000 servers measure 973 kB, which is 32 minutes of that.

| Option | A 10% raid | A 30-day-old snapshot | Trouble |
|---|---|---|---|
| Send whole lists | 973 kB | 973 kB | Too slow |
| A signed log of changes | about the same as ours | about 4.8 MB (calculated: 11,000 changes at 441 B) | Every server keeps the history, and a server that flapped is paid for each time |
| Sign each entry | 96 kB in signatures alone (calculated) | about 1 MB in signatures (calculated) | A guard could withhold chosen entries, and so steer a client |
| **Each entry notes the version that last changed it; only the whole list is signed** | 6.4 kB | 276 kB | Each update costs a hash and a count of whole lists: 2 ms at 3,000 |

The last needs no history, so any holder of a list can serve a client of any age, and a list arrives whole or not at all.
I expected the old snapshot to cost less than it does. The model replaces a quarter of the fleet in a month, and each new
server is sent once for each steward: about 216 kB of the 276. Naming a server by another steward's entry would save most of
that, but ties one steward's update to another's list. At 9 minutes of slack, once, while the old roster still works, I left it.

A steward that lost its disk and could not get its last list back would go on from an older one, and updates would stop
fitting. So versions follow the clock, which keeps numbers from being reused, and a node whose update fails asks for the whole.

## The ring

A thousand processes on one machine each see every roster change. Laying out the ring takes 7 ms at 1,000 servers and 26 ms
at 3,000, and a raid changes the roster several times. Points are therefore laid out for all admitted servers, and a lookup
skips the silent. Applying a raid then takes 1.5 ms at 1,000 servers, with no layout at all.

A point is 4 bytes: 12 bits of its place are implied by a bucket, 18 are stored, and 14 name the owner. That is 6.2 MB at
3,000 servers, where `(u64, u32)` pairs would take 24.6 MB (calculated), more than an idle server's whole allowance. With
512,000 points among 2^30 places, one in 2,000 shares its place with another, and the tie goes by id.

Points hashed from a server's key alone would let it choose: with 1,000 servers in a house, about 1,000 tries give a key that
is first for any one block. So a steward draws a salt at admission. A salt that all stewards draw together would also stop a
conspiring steward, but needs a round of commitments among people who run a command by hand, days apart.

## Who is dropped

- "Over a quarter missing" is counted among the servers that the steward still lists as present. Counted among all admitted
  ones, the third 10% loss in a row would look like a broken link, and repair would never start.
- Up to three may always be missing. Otherwise 12 servers that had lost 3 could not lose 3 more.
- Silence is added up tick by tick, and only for ticks that came on time. Comparing timestamps would make a steward that was
  frozen drop whoever owed it an answer.
- When a whole network starts slowly, the quarter rule ends while the last quarter is still starting. Each arrival therefore
  restarts the others' grace, for two minutes at most, so that it cannot be used to hold off repair for ever.
- A probe is a swap of lists. One mechanism watches, spreads news in one round trip or two, and lets a steward catch up.

A real loss of over a quarter is not repaired until the stewards revoke the lost servers. Dropping them automatically after
some hours was tempting, but copying that much can fill the survivors, and people can tell a raid from a blackout.

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### Watching

| A steward | When |
|---|---|
| Probes each server, and its alternate if that fails | Every 1 to 30 s, by the fleet's size, and at least four times a grace period |
| Marks it silent, or present again | After a grace period with no answer; at its first answer |
| Moves it | When only its alternate answers. An alternate lapses after 30 days |
| Revokes it | After 30 days of silence, of which it timed the last hour itself |
| Drops nobody | While over a quarter of the servers, and over 3, do not answer. Also briefly while the fleet comes back, or after it was itself paused |
| Signs nothing | After a start, until it has heard from over half of the servers or a majority of the stewards |
| Signs an unchanged list | Once an hour |

### Seats

The first ten bits of a token's id name one of 1,024 groups. A group's **seats** go to the present middles and couriers of different operators with the lowest rank, so
a silent server gives up its seat. Of *n* seats, a quorum is (*n* + 3) ÷ 2, rounded down. Every vote covers the seats' id, so votes in two sets of seats never add up.

After a start or a change of seats, a server votes only when it is *ready*:

| Stage | Ends when |
|---|---|
| Behind | It has copied the entries of over half of the last seats, who have stopped voting and have not lost their disks. Or of all that are still admitted |
| Informed | A quorum of the new seats are informed. They become the last seats in its `History` |

The last seats are those that most servers name, and at least two. If none are named, even by the best 8*n* holders whom a later newcomer asks, the group is new, and needs over half of the seats that it would have
with nobody silent. A group that loses half of its seats at once stops until they return or are revoked.

```
lot         = salt XOR the id's first 8 bytes, little-endian
rank        = SplitMix64's mix of lot + group × 0x9e3779b97f4a7c15
seats' id   = the first 8 bytes of derive("lanternshelf 4 seats", their ids in order of rank)
History     = group: u16, revision: u64, LastSeats          LastSeats = Vec<the low 4 bytes of a lot>
AskProgress = Vec<(group, seats' id)>  →  Vec<Option<(Option<LastSeats>, Option<stage>, Option<(entries: u64, digest: [u8; 16])>)>>
AskEntries  = group, Option<the last entry so far>  →  Option<Vec<entry>>
```

The stage is absent if the two servers see different seats. Only a server with a seat is given the digest or the entries.
