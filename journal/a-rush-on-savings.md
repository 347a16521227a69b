# Sending a rush to the servers that have savings

**Problem.** In the [second fleet's](a-month-of-volunteers.md) weekly rush, 94% of 200,000 visitors lost their visit and 14% could not fetch 20 MB, while no plan was 4% used ([B5025](bugs/b5025-a-rush-loses-its-visits.md)).

## The limit

By calculation, at the peak, with everyone on `walk` beside a steady link:

| GB/s | Guards, with ushering | Middles | Couriers |
|---|--:|--:|--:|
| 200,000 visitors need | 30 | 20 | 18 |
| The fifth with no plan can give | 12 | 6 | 6 |
| All can give, within ports and half of their savings | 50 | 28 | 28 |

So nobody need lose a visit up to about 280,000. A rush costs the mean plan a few percent.
But the ordinary load needs 6 GB/s of the guards all month, and plans earn only 1.5. So no single weight serves both: ordinary visitors must go to the unmetered fifth, and most of a rush must not.

## Options

| Option | Outcome |
|---|---|
| One weight between rate and port | Plans would need 60% of a rush, and can pay for 25% of other days. On paper only |
| A visitor whose visit is refused asks another guard | It needs a new word in the protocol, and shows more visitors to more guards. On paper only |
| A guard refuses a newcomer for whose visit it has no room | R23 has visits give way to newcomers. On paper only |
| Guards say that there is a rush, and clients then draw by port | A guard could choose between two draws for its client. On paper only |
| **First choices follow steady rates, and later ones savings. Guards lend the last step against later houses' ports** | Chosen |

A guard with no plan already refuses newcomers once they would fill its part of the middles' steady rates, which is about 40% of its own port. Clients then go down their lists, as they always have.
So no message is new, and nobody is shown to a guard that would not have been asked before. The three guards that a client links to on a calm day are the same as in 0.8.

## Measured

`fleet_month --servers 3000 --hours 1`, seed 1. It now runs the real `Quota`, and its clients no longer step down when a middle refuses them, which real ones never did.

| Of the rush | Lost their visit | Of all, at the guard | Fell to `pocket` | Could not fetch 20 MB |
|---|--:|--:|--:|--:|
| Before | 93.9% | 91.7% | 14.1% | 28,184 |
| Only the draws | 94.4% | 94.4% | 8.7% | 12,029 |
| Only the lending | 98.2% | 39.1% | 14.0% | 39,381 |
| **Both** | **21.9%** | 21.4% | 0 | **0** |
| Both, with 300,000 | 34.3% | 24.8% | 0 | 308 |
| Both, with 400,000 | 72.2% | 47.6% | 0.5% | 2,249 |
| Before, with no savings anywhere | 96.1% | 86.1% | 48.2% | 71,407 |
| Both, with no savings anywhere | 98.4% | 53.3% | 48.8% | 80,220 |

Other values, with 300 servers for a week and two rushes:

| | Lost their visit | Could not fetch 20 MB |
|---|--:|--:|
| **As built** | 20% | 1 |
| Two of a visit's three ushers and middles by steady rates, not one | 26% | 12 |
| A burst counts up to 30 times the steady rate, not 180 | 33% | 1 |
| That, and the steady rate counts for half, not an eighth | 42% | 83 |

## The month again

31 days with 200 servers, and about 66,000 visitors in its five rushes. Each cell is before, and after. The two runs of a seed lose different servers, so they are no pair.

| Seed | Rush: lost their visit | Could not fetch 20 MB | Ordinary: whole timetable | Lost their visit | Fullest plan |
|---|--:|--:|--:|--:|--:|
| 1 | 95%, **24%** | 10,298, **22** | 95.9%, 95.3% | 0.20%, 0.11% | 91.1%, 91.6% |
| 2 | 96%, **13%** | 12,678, **0** | 92.4%, 88.5% | 0.19%, 0.07% | 91.6%, 91.5% |
| 3 | 92%, **26%** | 6,002, **0** | 94.8%, 97.8% | 0.24%, 0.08% | 90.1%, 87.9% |

With [B5470's fix](bugs/b5470-fast-steps-spent-the-rushs-reserve.md) too, 22, 14 and 26% lost their visit, **all could fetch 20 MB**, and 93.6, 91.4 and 97.6% of ordinary visitors had the whole timetable.
No count of packets ended a link, and no stripe was lost. The model has no idle links, so what they [cost a plan](links-on-a-plan.md) is still left out.

**A wrong guess,** in the earlier entry: that a refused visitor had to be sent to another guard. Drawing by port had failed there because of the second cause, which kept a guard with a plan to about four times its steady rate.

**A fault of the model.** At first 1.4% of ordinary visitors lost their visit on one seed, against 0.3% before. The model kept drawing servers that had left as first choices, so visits went to later ones for three days and emptied their purses. Real clients draw ushers, middles and couriers among those present, and the model now does.

## Costs, and what is left

- Guards take it that later houses have savings. Where none has, they lend links whose legs find no room, as the last row shows.
- A server that claims a port gets more of the later choices. The cap on an operator holds for those too, and a spy could always claim bandwidth.
- A middle's or courier's word that it has no room changes the weights of a visit's couriers. A middle could already pass over any of them.
- A home keeps its saved guards, so only new homes get the later five.
- A fifth still lose their visit near its end, at guards that are full while others have room. Whoever has a guard stays with it.
