# B76: limits and excuses that were written after a failing run

**Found by** a model that read the history of 0.4. Another model, which wrote none of the fixes, checked each against today's documents and checkers.
An excuse *stands* only while its bug is open, or if no product could do better.

| Added in | The limit or excuse | Today | Why |
|---|---|---|---|
| `fa50752` | A file that fits can be refused | Stands, narrower | [K1](k01-last-room.md) is open. Such a file now hears "busy", and a killed rival is waited for |
| `72fd46b`, `2b692e4` | Whether demand tips a twin's step down is not known | Withdrawn | [Measured](k06-starved-twins.md) over 96 pairs. That one twin can step down by luck stands, and is right: each judges only its own link |
| `72fd46b` | The judge leaves out a client's rate while its guard is slowed, frozen or cut off | Stands | Right: the rate is then the guard's. `scripts/starved_twins.py` judges whether demand shows behind such a guard |
| `c7b030e` | A burst of lost packets can make one client change guard | Stands, narrower | [K7](k07-packet-lost-twice.md) is open for a burst that takes every packet |
| `4918c44` | The judge lets bytes come a second late after a lost packet | Stands | Right: TCP holds them back. The kernel must have counted the loss, and the two seconds must even out |
| `c10e663` | One failed fetch in the rush, a p99 over its limit, a wait of 3.2 s, two "busy" publishes | Stands | K4, K8 and K9 are open. These are measurements of 0.4, and the rush has not been run again |
| `a17183f` | A publish's progress can stand still for over 60 s | Withdrawn | [K10](k10-depots-forget.md) and [K11](k11-progress-stood-still.md) are fixed |
| `f8e0b93` | The simulator's P1 credits a copy that was dropped on a harmed server's proof | Stands | [K30](k30-key-with-two-copies.md) is open for long seals, restarted signers and fuller stores |
| `b68d959`, `73715df`, `60e1913` | A client may leave a sound guard when five or six paths are down | Stands | [K15](k38-guards-that-cannot-be-judged.md) is open |
| `030f68b`, `d666778` | A reporter on 0.3 can lose four tokens for each stripe | Stands | K17 is open |
| `ecc5fb6` | The judge allows a second page with over a tenth down | Stands | [K62](k62-second-page.md) is open |
| `030f68b`, `439c903` | A reporter who waits for a fetch in a fast start is exposed | Stands, narrower | K19 is open. A fast start is [no longer the default](b66-fast-start-by-choice.md) |
| `4245807` | `pocket` may leave a faint sign | Stands | K21 is open |
| `030f68b`, `0c9c34c` | A fast start costs 218 MB, not 200 | Stands | Right: it is the price that readers are told, and the judge holds the client to it |
| `4cc6275` | The status may say fast when it is not | Withdrawn from the manual | [K53](k53-fast-without-a-path.md) is fixed. The changelog of 0.4 says it of that release |
| `1dd01a4`, `051e240`, `b68d959` | Seeding can fill a network | Withdrawn | [Fixed](k54-seed-fills-network.md) |
| `09ce0f7` | Retiring may wait for silent holders | Withdrawn | It now [ends with an error](b02-retire-without-proof.md) that says what to do. That it needs room elsewhere stands, and is right |
| `924e298` | The judge allows some lost tokens while servers are down | Stands | [K18](k18-token-with-silent-witnesses.md) is open |
| `969714e` | The judge lets a story be late by the time that others took | Stands | Right: stories share one lane. Nothing excuses a story behind a fetch ([K27](k27-stories-behind-fetches.md)) |

No checker had an excuse whose bug is wholly fixed, so none was changed.
