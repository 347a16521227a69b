# Figures of 0.3 and 0.4 that the manual gave

These stood in the manual until [0.6 was measured](measurements-0.6.md). They are of 0.4 unless they name 0.3, and are ranges of three or more runs on a 32-core AMD EPYC virtual machine unless a section says otherwise.
[The figures of 0.3](measurements-0.3.md) have the large run, the peers and a reader's cost.

## Steady readers in raids

| Added wait | Target | Measured |
|---|---|---|
| On `reader`, median | | 0.26 to 0.27 s |
| On `reader`, p99 | 0.8 s | 0.76 to 0.78 s; on 0.3, 0.82 to 0.86 s |
| On `reader`, worst | 3 s | 1.8 to **3.2 s**, which misses |
| With 80 ms round trips and 0.5% loss, p99 | 2 s | 1.85 to 1.92 s |
| With 80 ms round trips and 0.5% loss, worst | | 2.6 to 4.2 s |
| On `pocket`, p99 | 4 s | 1.4 to 1.7 s |
| On `pocket`, worst | 10 s | 2.2 to 6.5 s |

The rows are from `scripts/raids.sh near`, `far` and `pocket`, on 60 servers. On `reader`, 400 clients keep fetching documents of 10 KB to 1 MB. The delay and loss are applied to real TCP packets.
On `pocket`, 3,000 clients ask for 500 KB at once.

Most of the slowest 1% are readers whose own guard failed.

## Stories

A story that has arrived opens in about 0.02 s, with no network. It arrives at half the lane's rate, after a wait for its feed's turn at a circuit.

| From edition to ready, less the transfer | Median | p99 |
|---|---|---|
| The reader is idle | 4 to 8 s | 21 to 32 s |
| The reader keeps fetching other files | 6 to 15 s | 45 to 54 s |

These were measured on 0.3, with `bench --mode news --servers 30 --clients 450 --grace 45s --duration 330s`.

## An uneven fleet

`scripts/uneven.py` filled 30 servers, whose mean bandwidth was 30 Mbit/s, with readers, visitors and reporters, on an 8-core machine with 80 ms round trips.

| Added wait p99 on `reader` | Equal servers (one run) | Bandwidths and disks differ 20 times (seven runs) |
|---|---|---|
| 50% full | 1.0 s | 1.1 to 1.5 s |
| 80% full | 1.0 s | 1.1 to 1.3 s |

No reader was refused below 85%. Publishing 2 MB on `desk` usually took 10 to 15 s, but **in two uneven runs one publish failed as "busy" at 80%**.
