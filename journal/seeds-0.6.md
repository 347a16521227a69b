# New seeds on 0.6

`seeds run` on `198a732f`, from 100,600,000, 1,100,600,000 and 2,100,600,000. Of the first 6,711, 26 failed. None lost data or gave a wrong answer.
Before a visitor [kept to one guard](one-guard-in-a-visit.md), 1,402 seeds had no failure.

| Seeds | Failure | Example | What is known |
|---|---|---|---|
| 18 | P6: a visitor opens a warm link, from 80 s on | 1100600336 | In the two that were read, the stewards' clocks had jumped back. Their lists then look three hours old, so the visitor dials other guards, as it is meant to. The checker has no excuse for that. It brings B801 back while those clocks are wrong |
| 7 | P6: a visit's link opens again on `pocket`, or once ends early | 1100601549 | Not traced. That seed has middles with little bandwidth and no faulty guard. The guess is that a slow middle is taken for a dead usher, which would break R8. Whether demand plays a part is unknown |
| 1 | A post ends as unconfirmed just as a holder returns | 2100600433 | Not traced. The poster was told, and the confirmed entries are all there |

Neither the checker nor the code was changed. These are B921.
