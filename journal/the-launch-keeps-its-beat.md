# The launch keeps its beat

**Problem.** A megabyte from the launch took 5.7 s in the simulator and 6.2 on real processes, against a mark of 3.5. Its first tail came after 3.1 to 3.5 s, where the exchanges alone need 0.96.

**Decision.** The beat stays 2 s, and the mark is missed. [The middle's tick](the-middle-ticks-down.md) took off 0.5 s. The rest of what can be had by tuning is paid for in hiding.

## Both designs

`raid_wait --visit --round-trip-ms 80 --stay 0`, with 480 launches, and `privacy::crowd::many_visits_at_the_top_rate`. The short beat is `a103df0d`, taken out in `2cbf5f33`.

| Beat | First tail, median | 1 MiB: median / p99 | Named at launch, among 2 million; the limit is 1.08% |
|---|---|---|---|
| 2 s, kept | 3.0 s | 5.25 / 8.5 s | 0.95% |
| 0.5 s | 2.2 s | 4.4 / 7.0 s | **3.1%** |

A watcher knows when each client started, and a courier when the first read came. The reader hides among those who started within the spread of that delay, so the score goes as one over the beat.
Any design that hides as well must spread the delay as much. The best shape, a falling triangle, would save 0.2 s of the median by calculation, and has no beat for later tails to share.

## Where the time goes

One launch on real processes at 80 ms, from a debug build on a busy machine. The first row and the last are from other traces, and the order takes half of the leg's round trip.

| Stage | Seconds | Floor | What stands between |
|---|---|---|---|
| The guard's welcome | 0.3 | 0.24 | |
| The usher's handshake | 0.55 | 0.32 with its dial | Ticks |
| The middle's | 0.7 | 0.4 with its dial | Ticks, and the usher's hold |
| The order goes up | 0.2 | 0.12 | Ticks |
| The wait for the beat, on average | 1.0 | | Hiding |
| The courier's handshake, until the client has it | 0.55 | 0.36 | Ticks |
| The first read's answer | 0.9 | 0.4 | Ticks and holders |
| The rest of the megabyte | 1.4 | 1.19 | The second stack is named only by the head |

The floors and the beat add up to 4.0 s. So on cold links these exchanges cannot meet the mark, however quick each is.

## What we expected to shorten, and did not

- **The lead.** We took its second for a wait. But it holds the courier's handshake, its way to the client, and the first errands' way back. On real links that already takes longer.
- **The usher's hold.** Without it the guard times the middle's distance, which makes the true reader [6.4 times likelier](fourth-hop.md). With a dial to make, little of the hold is left over anyway.
- **One onion for all handshakes.** The guard must not learn the middle, nor the usher the courier. Each name would have to be sealed to a key that the client already has, so the roster would need a post-quantum key for every server, of 1.2 KB. Whoever seized a server could then read old requests. By calculation it saves 0.55 s.
- **Building the first tail while the beat is awaited.** Its courier would see exactly when the client started.

**Left untried:** couriers' signed one-time keys, which a middle keeps in stock. The first errands could then wait at the middle with the order, and reach the courier with its handshake. That saves about 0.6 s by calculation, and hides as much as now.
The first `Create` could also go with the request for the visit, which saves a round trip to the guard.
[A later trace](a-launch-traced.md) took up both.
