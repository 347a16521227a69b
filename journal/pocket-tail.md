# Shorten the slowest waits on `pocket`

**Problem.** 50 KB on a `pocket` visit had a median of 4.6 s and a p99 of 15, against marks of 5 and 12. The floor is 3.7 s on `stroll`, and 5.3 on `amble` with the steady link.
The slowest fetches had either lost every leg, or met the step to `amble`.

## Lost legs

We printed the state of a visit's seven legs on every tick. On `stroll` a handshake takes half a second to go up on an idle link, and its reply 4 s to come down beside running legs. A spare needs three of each.

- After a raid, all five spares were begun at once, and took turns. So none was ready for about 50 s, and the next raid found none.
- With no leg left, dead paths were refused at once and tried again. Their handshakes filled the uplink, and the leg that worked waited 9 s for its tail.

Now, on a link whose replies take over 2 s, a new leg waits for a free uplink. While others run, spares also come a pair at a time. Steady links already had both rules.
With only one path left, a tail comes after at most 7.8 s, where it took 15.8.

## The step to `amble`

It is a new link. Its opening now has the same bytes in 4 s as it had in 12. That takes about a second off the slowest fetches there, and nothing off the p99.
What remains is 6 s with no cell: 0.4 to dial, 2 for two handshakes on a tick of 400 ms, 2 until the middle's beat, and 1.6 for the first cells. The steady link brings 4 KiB/s meanwhile, and the benchmark's next fetch often shares that.

| `raid_wait --visit --lane pocket --round-trip-ms 80`: median / p99 / worst | Seeds 0 and 1 (1,921 fetches) | 2 and 3 (1,908) |
|---|---|---|
| Before | 4.61 / 15.0 / 34.3 | |
| The brief opening alone | 4.61 / 14.7 / 34.3 | |
| A free uplink alone | | 4.66 / 13.2 / 17.3 |
| Both | 4.63 / 12.6 / 17.4 | 4.66 / 13.2 / 16.9 |
| **And a pair at a time** | | 4.63 / **12.1** / 16.7 |

The second column's build also had a quicker launch. A p99 here rests on about twenty fetches, so the last row's gain may be chance. **The mark of 12 s is missed,** and 20 of the slowest 22 are at the step.

| Not built | Why |
|---|---|
| One flat lane | The budget allows 13 KiB/s, for a median of 5.3 s by calculation |
| The step in place | A cell of `amble` on `stroll`'s tick cannot hold a handshake's reply |
| Dial `amble` 6 s early | The likeliest cure, for about 50 KB. The controller and the judges know only one visit's link at a time |
| Step down to one leg of `stroll` | It needs no new link, and couriers would see one lane. Every link's size assumes two legs |
