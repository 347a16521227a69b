# Have other operators seal every stripe again

**Problem.** One courier stored, sealed and checked, so with two friends it could get a key for a file that they could destroy ([B3000](bugs/b3000-a-lying-courier-parks-a-stripe.md), [B3001](bugs/b3001-a-prepared-randomizer.md)).
Receipts cannot be made strict, since with a tenth down an honest courier's look much the same. Somebody else has to try the rightful holders.

## Whose word is enough

The first courier passes the request on, so that no feed's circuit sees names. It can therefore say that any honest server is down. The odds are for 99 lying couriers of 1,000, one of them the publisher's, and are calculated.

| Option | Liars win | With servers down |
|---|---|---|
| One drawn second, kept to | 10% | A dead one stops the publish, for good if the stewards are down too |
| The next one after each failure | Always | Fine |
| A list of three | 27% | One publish in 37 fails, if the tenth that is down are couriers |
| Ask the other circuit whether it is down | 10% | Fine, but a feed's circuit hears of it. And the gang can make honest seconds fail, by withholding blocks |
| A fixed order, in which those who sealed must get ahead by one | 11% | Fine while most are up |
| **Ahead by one, or by three if over two columns are with fallbacks** | 0.12% | Chosen. Parking needs fallbacks, and a healthy network seldom does |

By the ballot theorem, `f` friends get ahead of `h` honest servers by `n` in C(f, n) / C(h + n, n) of all orders. It does not matter why a server failed, or in which order the client asks. `panel::tests` checks the code against this, and `scripts/liars.py` adds zones.

The order follows from the checkpoint's secret and the courier. A draw for each stripe would give a large file hundreds of chances, a draw for each run would reward failing, and one for each client would link its publishes.

The circuit's courier still seals first. Sealing only through the drawn server would halve the calls, but the client would have to know that this is not the one that stored or picked, and after a resume or in an edition it does not.

## An honest seal was not enough

The plan was to run the old seal again. That would have ended at the friends: a rightful holder asks whether the network knows a block before it takes one, the friends say no, and the courier moves on until it reaches them. Serving the block slowly does the same.
Counting such refusals was tried on paper. Any limit lets lying holders veto about as many stripes as it lets liars park (4 in 10,000 each, with a tenth lying). So a seal now fetches the block first, and shows the holder the friends' own receipts.

## Cost

The simulator's `gangs::cost`: 120 servers, 80 ms round trips, and the median (worst) of five seeds. Down means a tenth, and the stewards. Bytes are those of all calls meanwhile, and other changes landed between the two runs, so only `Confirm`s show the fix alone.

| Publish | Seconds before | After | MB before | After | `Confirm`s before | After |
|---|---|---|---|---|---|---|
| `pocket`, 10 KB | 56.6 (62.0) | 57.2 (62.0) | 9.4 | 9.5 | 214 | 428 |
| The same, down | 60.8 (69.9) | 67.9 (74.8) | 7.4 | 8.0 | 213 | 855 |
| `reader`, 100 KB | 59.4 (61.0) | 59.5 (61.2) | 144 | 143 | 214 | 427 |
| The same, down | 63.6 (65.4) | 64.7 (67.5) | 127 | 128 | 214 | 855 |
| `desk`, 10 MB | 42.0 (44.7) | 42.1 (48.4) | 120 | 121 | 4,260 | 8,528 |
| The same, down | 47.0 (50.2) | 44.3 (46.0) | 144 | 152 | 4,274 | 18,100 |

On the client's line, each second is 177 bytes up and 64 down. Seconding only after the first seal cost a small publish a round trip, and failed `a_stocked_desk_publishes_a_megabyte_without_downloading`. So up to eight stripes, both start together.

## Not built

- Receipts from all 72 rightful holders already prove what a second would find. Skipping it then would make a healthy network's seals cost what they did. It is kept, so that the path that outages need runs in every publish.
- The client does not repeat the courier's check for stripes that a few servers hold, since an honest second makes it.
- No new protocol version. The errand, the call and the reason for a write are appended, so servers of both versions keep talking during an upgrade. A client of 0.7 is as exposed as before.
