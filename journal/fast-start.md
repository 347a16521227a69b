# The fast start

## The problem

The network added under a second to a 1 MB fetch, and the `reader` lane added 30. Ten feeds took 149 s to fill in, because each needed a 15 s turn at the one
short-lived circuit. Readers come for a few minutes, so nearly all their waiting falls just after a start.

## Where the extra rate goes

| Option | For | Against |
|---|---|---|
| Grow the steady link's batches | One connection | New frames, so a client must know its guard's version. Every rule about guards, patience and openings gets a second case. A slow line queues the steady cells behind the fast ones |
| **A second link to the active guard** | The steady link is untouched, so "without a grant a client works as before" and "publishes keep the steady pace" hold by construction. A 0.3 server hangs up on the unknown first byte. Stepping down is a new link, which drops the old one's queue | A change of guard needs a new dial and new circuits: about 1.7 s at 80 ms |

Only the second was built. The steady link has one new rule, below.

## Two shapes

Both were built. `94f0d3e` is the first, and `ebe1ad2` removed it.

- **Two fat circuits**, 512 KiB/s each. One lasts. Feeds take turns of 2 s at the other, on the six usual paths, and fetches use both.
- **Two fat and ten thin.** Two lasting circuits of 432 KiB/s carry fetches. Ten ordinary `reader` circuits of a few seconds each serve one feed, each at another courier.

`bench --mode visits --clients 30 --files 32` behind `wide_area` (80 ms), 60 servers, a raid every 15 s, on one otherwise idle 8-core machine each. One run each; median / p99, in seconds.

| | Two fat | Two fat and ten thin |
|---|---|---|
| 1 MiB by key | 2.86 / 4.53 | **2.57 / 3.85** |
| 5 MiB | 8.1 / 9.9 | **7.3 / 9.8** |
| Titles of 10 feeds | 24.5 / 35.1 | **6.5 / 8.3** |
| Their stories | 35.7 / 45.6 | **12.1 / 16.3** |
| Titles of 30 changed feeds | 64 / 83 | **16.0 / 18.0** |
| Servers' CPU for each MB, in this sparse fleet | **47 ms** | 68 ms |

A feed needs three round trips and about 64 KB, so it is bound by latency, and a fat circuit idles through its turn. We had expected the fat shape to win on fetches, since it
has 19% more rate for them. It lost: half of that rate is on a circuit that ends every 2 s, and each end costs a round trip. It also shows one courier a fifth of a reader's follows.

The design's other shape, 64 equal circuits, was not built. A fetch would meet all their couriers, or use a small part of the rate.

## What the first real delay showed

The simulator gave 2.0 s for 1 MiB and found none of these. `examples/wide_area.rs` was written to give real TCP a delay on one machine.

- **With 0.5% loss, or 250 ms, the client stepped down to `medium`.** The socket chose its TCP window by the size of the batches that it *sends*, and a fast link sends small ones.
  The window stuck at 88 to 118 KB. Now the link says what it will receive: 5.3 to 6.6 s became 2.4 to 2.8 s.
- **On a 1 Mbit/s line the client changed guard.** The fast link's first two seconds filled the router's queue, the steady link lost a packet, and a ping to a warm guard got through.
  Now no guard is left for its silence while the fast link is heard but does not keep up. Three more runs kept their guard.
- **The tenth feed waited for a later turn.** During raids a fifth of the paths cannot be built. Circuits are now built ahead into a pool, and a turn takes whichever is ready.

## Lending

Fast starts count for nothing when a lane asks for room, and are ended to make it. The first version took loans back only when the *guard* was full. A test of steady newcomers showed a fast link
that lived on while the middle had already ended its circuits. Now a guard takes back as soon as the narrowest house is full.

Only guards end one fast start for another. A circuit that a middle ended would move to another middle, and end a circuit there.

## Many paths, and R9

A guard that could end every feed circuit but those to its friends would steer all follows to them. So feeds get no circuit while more than half of the last twenty have failed. That limits the gain to about twice.

## Tried and left

**A fuller root stack.** A fetch asks for all of the root at once, and for the rest only when the head has come. The writer gives the root 128 KiB, which is 4 s of `reader` but 0.15 s of a fast start,
so a file over 512 KiB idles for most of a round trip. With 384 KiB, in the simulator at 80 ms:

| | 128 KiB | 384 KiB |
|---|---|---|
| Fetch 1 MiB | 1.98, 1.99 s | 1.69, 1.79 s |
| Fetch 1,000,000 bytes | 1.59, 1.68 s | 1.59, 1.69 s |
| Publish 1 MiB on `desk` | 5.4, 5.5 s | 7.2, 7.3 s |

It would also change the last loads of a file, so that a checkpoint from 0.3 would pay for them again (R24). We left it at first, and [took it up later](full-root.md).

**Replacing key circuits on a timer.** The steady circuits already go round the six couriers, and a read that both fast couriers withhold falls back to them.

## The first figures

Version 0.5's `scripts/first_minutes.py --servers 30` behind `wide_area`, alternately on a quiet 32-core machine. Medians of five readers in each of three runs, in seconds.

| | `7c3ef2f` | `beb33dd` |
|---|---|---|
| 1 MiB by key | 32.86, 32.83, 32.87 | 2.40, 2.46, 2.36 |
| Titles of 10 feeds | 144.1, 148.1, 145.6 | 4.80, 4.80, 4.77 |
| Their stories | 150.1, 152.4, 150.5 | 10.8, 13.9, 12.6 |

So a megabyte is 14 times faster, and not the 20 that we aimed at. It takes 1.2 s on the wire, and two round trips of about 0.6 s in a sparse fleet. [A later look](full-root.md) saved most of the second.
In [a busy fleet](rush.md), 1,000,000 bytes take 1.8 s. The three runs of `bench --mode visits` in the docs are from `a2bdc02`. Their worst 1 MiB waits were 7.2, 5.3 and 5.1 s.
