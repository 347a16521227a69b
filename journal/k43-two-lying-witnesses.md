# K43 and K44: two lying witnesses, and half of a group lost (open)

Both were found by reading the code, and simulator tests show them. The designs below were worked through on paper; none was built.

## Paying twice

Two quorums of 7 among 12 share two witnesses, so two liars can sign for both stripes. No rule for the honest ten helps, since each half sees one spending only.
With *n* seats, *f* liars and *d* seats down, a quorum must be over (*n* + *f*) ÷ 2 and at most *n* − *d*. So every choice has a number of liars that breaks it.

| Seats, and quorum | Liars that it stands | Tokens with no quorum while a tenth is down |
|---|---|---|
| 12, 7 | 1 | 0.054% |
| 12, 8 | 3 | 0.43% |
| 15, 9 | 2 | 0.031% |

The last row is a real fix for two liars. But couriers, witnesses and holders of 0.4 work out 12 seats, and a holder that still takes their vouchers can still be shown two.
So it needs a switch-over by the stewards, and about 200 more bytes in each voucher.

## Filling the others' files

An entry has no proof, because the token is not kept (`seats.md`). Two operators' word puts it on a disk.

| Design | Why it fails |
|---|---|
| Ask for a third operator | A token whose signers are down to two is no longer passed on, so honest losses let it pay twice |
| Ask for more operators as the file fills | The liars give each set of entries to a few honest witnesses first, who then supply those names |
| Keep copied entries out of the file's last quarter | A small honest witness would then forget entries while it counts as whole. If it does not count, one dead seat stops the group |

What would work is keeping the stewards' signatures with each entry, which makes it several times as large and lets a disk name the token.

## K44: no fix is possible with 12 seats and a quorum of 7

If six seats are gone, the six that are left may include only one of a token's seven signers. Going on would let that one witness, by keeping quiet, make the token pay twice.
The group also cannot tell six dead seats from six that are cut off and going on by the same rule. Stopping until they return or are revoked is the only safe answer.

**Tests.** `passes::seats::known_bug_k43_…` (two) and `known_bug_k44_…`.
