# New seeds on 0.6

`seeds run` on `198a732f`, from 100,600,000, 1,100,600,000 and 2,100,600,000. Of 10,000, 31 failed. None lost data or gave wrong bytes.
Before a visitor [kept to one guard](one-guard-in-a-visit.md), 1,402 seeds had no failure.

| Seeds | Failure | Example | What is known |
|---|---|---|---|
| 22 | P6: a visitor opens a warm link, from 80 s on | 1100600336 | In all 19 that were replayed, the stewards' clocks had jumped back. Their lists then look three hours old, so the visitor dials other guards, as it is meant to. The checker has no excuse for that. It brings B801 back while those clocks are wrong |
| 7 | P6: a visit's link opens again on `pocket`, or once ends early | 1100601549 | The first guess, that a slow middle is taken for a dead usher, was wrong. In three replays the guard hung up, once 0.16 s after a fetch had ended. Why is unknown, and so is whether demand plays a part. `relay/client_link.rs` has the reasons that it can have |
| 1 | A post ends as unconfirmed just as a holder returns | 2100600433 | Not traced. The poster was told, and the confirmed entries are all there |
| 1 | A publish hears "full" | 1100602317 | Not traced. It may be B840 |

Neither the checker nor the code was changed. These are B921.
