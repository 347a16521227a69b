# An allowance is drawn in slots

**Problem.** Each steward counted what it had signed, and blind tokens do not show whether they are new. So clients levelled the counts with claims and throwaway tokens,
and a ledger had five numbers for each pass. Races, restores and changes of stewards each found a gap: B39, B270, B320, B321, B325, B357 and B444.

**Decision.** Stewards first vote for which batch takes which places, and then sign whatever has a majority's votes. The votes travel with the home, so they are the evidence that counts could not give.

| Option | Finding |
|---|---|
| One threshold key | Ends "standing out", but would be our own cryptography |
| A slot named by a random id | Ends races, but a restored steward would sign other tokens for it (B39) |
| **A slot that names its blinded tokens for every key** | A steward keeps nothing about what it signed, and a restore changes nothing. Only a key that is newer than the slot needs a record |

The overdraw stays: a thief names other tokens for each steward. The test's thief stores 12 stripes on an allowance of 8 with three stewards, and 13 with five, as before.

## Whose votes count

The first plan took a majority of any earlier council. A sole founder who was later removed could then have had any number of tokens signed, for ever.
Present votes alone lose B320, where one of two voters is replaced after the pass is lowered. So a former steward's vote counts beside a present one's, in the periods in which the judging steward saw it serve. Every steward that is shown a won slot adds its vote, so the evidence moves on with the council.

A steward that votes twice could make two slots win the same places. So the others sign only the first that they see won.

B357 needs a stopped pass's slots signed under a new key. An altered client can use that for new tokens, once for each new key and within what it had won. We took that over losing good tokens.

## B65: a backup from before the draw

[The first attempt](bugs/b65-old-backup.md) made tokens follow from the pass, so a seized pass showed every token ever spent. A chain of seeds in the home would hide the past, but give any old backup all later periods.

A home now keeps one random seed, for the next period only, and erases it with the first token that it spends. A backup knows its slots by their tags in the stewards' replies, and makes them again.
On real processes a backup from 11 days before got 16 of 16 tokens, where it had got none. In return a copy of a home shows the times of publishes for one more period.

`known_bug_b65` stays. Its backup is an empty file, so the tokens would have to follow from the pass. A backup also fails if the stewards' keys have changed since the draw, since its slots then name other keys.

## B39: all stewards restored at once

`known_bug_b39` stays for this half. If a new home asks first, every party holds the same bytes whether or not the pass had drawn. The first home puts that right at its next check, by showing its slots.

## Tokens of 0.4 and 0.5

They have no slots, and some lack a signature. Giving them slots would hand every altered client a second allowance. So one count remains, for the periods that an old version issued for, and those tokens take the first places.
With it remain B320 and the altered client of B39, for those tokens only. B270 and B83 needed a steward on 0.4, and K17 a reporter on 0.3.

## Views

Reporters asked each steward for the others' keys, and who was down. Keys are now rows that a majority has signed, and the roster says who is absent. All reporters leave out an absent steward's signature until ten minutes after its return, and a client asks for it within eight.
So a client no longer asks a steward anything before it publishes, which had told one that was just back that somebody was about to. Only the question for the time is left.

## B512

Token keys follow from a seed through the `rsa` crate, which does not promise the result. Storing them would not help, since a restore has only `identity.key`. A test pins the keys of three periods.
