# What a raid costs 1,000 servers

The method was version 0.2's `scripts/scale.py`; later figures are in [the measurements of 0.3](measurements-0.3.md#runs-across-machines). Three things showed only at this size. All three began
when the stewards dropped the victims, 20 s after the raid, and not at the raid itself.

## Every server answered in the same second

**Problem.** With 1,000 servers on 8 cores, added wait p99 was 26 s on `reader` and 20 s on `desk`. With 100 servers it was 0.6 s. With no
clients, the roster change kept all 8 cores busy for 12 s: about 100 ms a server. The top entry in `perf` was `Ring::arcs`, at a sixth,
which searched a house's 170,000 points twice for each lost server. Next came page faults, and B-trees of those arcs.

**Changes.** `arcs` hashes the server's own points again instead of searching. The ranges are a sorted vector. Each server waits a
random time, up to 30 s in a large fleet, before it answers a change.

**Result: only partly fixed on 8 cores.** `arcs` takes about half the share that it did. Two runs gave 11 and 30 s on `reader`, and 1.2 and
7.6 s on `desk`. Without the `desk` clients and their publishing it was 2.4 s. Ticking the links takes two thirds of such a machine before
the raid, so little is needed to fill it. On 32 busy cores the same run gave 1.6 s, and over twelve machines 1.8 s. On a server's own
machine, 100 ms is nothing, so we stopped there.

## Half the fleet said that it had lost its disk

**Problem.** After a restart of all 1,008 servers, a raid took a guard from 230 connections to 1,240, and `desk` p99 to 16 s. The logs
had "blocks are missing here" on 37 of 84 servers.

**Cause.** After a start, a server compares digests with all its co-holders, which takes minutes at this size. If it lacks blocks, it takes
its disk for an old one and tells the whole fleet. The segments that it had just inherited from the victims looked the same.

**Change.** Only segments that were its own at the start count. The same restart and raid then peaked at 400 connections for a mean
guard, and `desk` p99 was 0.5 s.

## The benchmark's own clients

`reader` p99 stayed at 3.5 s, while `desk` was at 0.5. Every slow fetch spanned one of two instants: when the victims left the roster, and
when they returned. We first suspected circuits. But the benchmark had 750 clients on each thread, and each client takes a few milliseconds
to check a new roster and draw its paths. With 70 to a thread, on three machines, p99 was 1.8 s. A real client has its thread to itself.
