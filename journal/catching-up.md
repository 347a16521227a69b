# One rule for a steward that catches up

**Problem.** A restored steward waited for ledgers, a new one tried once, and a returning one never asked (B1062, B1063, B1064, B572).

**Decision.** No draw is answered until whole ledgers have been read that include one of every majority, of each set of stewards since the newest of them was level. It runs at every start and change.

## Which slots to copy

| Option | Finding, by reasoning |
|---|---|
| Every slot that anyone has | A lost home's single vote, or one liar's word, would withhold the places at every restart |
| Only with the votes as proof | Stops a liar, but takes about 200 bytes a slot where a mark takes 28, and 0.6's slots have no proof |
| **Unless the whole ledgers that lack it rule out a majority** | With all stewards up, one word copies nothing. With one down, it must be believed |

## Counts from before 0.6

Two stewards' word lets old tokens be signed beyond the allowance. Once everyone copies, a liar's count would come back as a second steward's. So a page now tells apart the counts that its steward vouches for. That needed a new call, and 0.6 is asked with the old one.

## Cost

Each steward reads the others' ledgers at a start, a change, a return and hourly: by arithmetic about 15 MB from each for 100,000 passes of 256 MiB in one period.
A steward that is alone signs no tokens. After a change with one steward down, the others need the former one or the absent one. The ledger has a new record, which 0.6 refuses.
