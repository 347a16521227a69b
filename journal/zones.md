# Zones

**Problem.** Servers fail together because one company hosts them. With a third gone, one block in 27 had no copy, 18% of tokens had too few witnesses, and 20% of feeds too few seats.

## The name

The row had room for a hash of four bytes. Stewards cannot confirm what they cannot read, and an address shows its host anyway, so the row now has the name: up to 30 small letters and digits.

The zone is not in `server.toml`. There, each later application would ask again for a name that the stewards had corrected. It is asked for by `--zone`, and repeated only until the server has some zone.

## Blocks

The first two holders are as before. If they share a zone, the third is the first candidate of another.

| Zones of 90 servers | Blocks that move one copy (the test's bounds) |
|---|---|
| None, or one for all | Under 1% |
| A third in one | 2 to 5% |
| Three | 7 to 12% |
| Two | 20 to 26% |

- **A hard rule was rejected.** A small second zone would fill, and the whole network with it. So writes and repair put all three copies in one zone if no other takes one, and clients accept that.
- **The search stops at a block's 20 candidates,** since readers look there. A zone with a third has all copies of about one block in a million, which parity covers.
- **A loss can now move another server's copy.** If the new second holder shares the first one's zone, the third changes. So `segments_of` cannot stop at its first miss, and repair wrote up to a fifth more copies than were missing in the tests.

## Seats

An even cap for each zone was the first idea. Where one company has nine tenths of the holders, it gives the other tenth most seats, and seven witnesses can pay for anything.
So a zone's cap is a third of the seats or its share of the holders, and only the next best 12 can move up. A zone with 40 of 120 holders had at most 4 of 12 seats in all 1,024 groups. One with 108 kept over 10 on average.
