# The slot store

The job: a disk that looks like noise and keeps no order (R14), survives torn writes, opens a million
blocks in under 2 s, and indexes 8 million in a 4 GB server. Figures for today's code and their method
are in [measurements-0.3.md](measurements-0.3.md). All runs shared a 32-core machine with other builds.

## A table that is only a cache

Reading every slot at start-up means 37 GB for a million blocks, so there has to be a table. But a
table page lists 508 slots, and tearing it in a power cut must not lose the 507 that were already
durable. A journal would fix that, and would also record the order of arrival. Two alternating copies
of each page need a counter to say which is newer, and the older copy shows the last change.

So each slot describes itself, and a page that fails its tag is rebuilt from its slots. That reads
18 MB for each bad page, and needs no counter. It also means that removal must destroy the slot, or a
rebuild would bring the block back. The data key lives only in the label, so one page of noise does it.

The table holds the 8-byte ring position and not the 33-byte address: 8 MB for a million blocks. The
target fleet has about 8 billion distinct blocks, so a few pairs will share a position, and such a pair
goes to the same servers. The index is therefore a multimap, and a read compares the full address.
Repair compares positions, so it can overlook one block of such a pair. The stripe's parity covers that.

## Two flushes for a put

With one flush, a power cut can keep the table page and lose the slot. Nothing acknowledged is lost,
but the server then lists a block that it cannot serve, and its co-holders count that copy until a
scrub finds it. The second flush is shared by a whole group. Groups of 120 stored 12,400 blocks a
second on the virtual disk (3.7 GB store), against the 600 that repair needs. One flush was not measured.

## The label's page

A label is 337 bytes and takes 4,096, which is 11% of the disk. Packing twelve in a page would let one
torn write ruin eleven durable blocks, so they would need mirroring: 2% of the disk by calculation, but
a second random read for each get and another ordered flush. Not built. With smaller blocks the page
would cost 20% or more, and this would be worth building.

## The index

Both were built and measured with the `restart` example on sparse stores, five starts each. The B-tree
is commit 8a3c4f1, removed in f5bd2f2.

| Index | Blocks | Until it serves | Memory | Peak |
|---|---|---|---|---|
| `BTreeSet<(u64, u32)>` | 1,000,000 | 125 to 141 ms | 36 MiB | 49 MiB |
| Sorted runs of slot numbers | 1,000,000 | 115 to 156 ms | 21 MiB | 34 MiB |
| `BTreeSet<(u64, u32)>` | 8,000,000 | 0.99 to 1.99 s | 220 MiB | 340 MiB |
| Sorted runs of slot numbers | 8,000,000 | 0.64 to 0.93 s | 101 MiB | 221 MiB |

The load changed between the runs, so the times do not separate the two. Memory does. The runs also
find the n-th block without walking every entry, which a uniform choice of randomizers needs. Buckets
by the top bits of the position would be simpler, but a server's positions lie in a few hundred narrow
arcs, so most buckets would be empty and the rest huge.

A million real blocks did not fit the space that was free. The largest real store had 800,000, on tmpfs.

## Mistakes in the first version

- A server would not start on a full file system, because it could not write its process id. Its store
  needs no new space, so it now warns and serves.
- A deleted file still takes writes and flushes without an error. A flush now checks the link count.
- Replies to stewards first bypassed the bandwidth limit, so that a busy server would not look dead.
  They now skip the queue but are still counted.

## Status without a second socket

`server status` calls the server's usual port with the server's own key. A Unix socket in the folder
would have a path limit of 108 bytes, could not be made on a read-only disk, and would trip tools that
copy the folder.

## Device writes

Version 0.2 wrote 58 to 64 KB in 3.8 to 6.2 requests for each copy of a 50 MB publish, on a loop device with 12 and 60 servers. I expected to need a
new format, but the store alone wrote 41 KB in two writes: the rest was the handover, which wrote copies twice and erased them. Without it the same
runs gave 40 to 45 KB in 2.0 to 4.3 requests.

The requests beyond two are a put's two flushes, and on ext4 with no journal an inode write with each. One flush would let a power cut list a block
that never landed. Checking the newest slots at a start would cure that, but needs a record of which are newest. By calculation, spacing commits 60 ms
apart would bring the worst case under 3 requests, and delay every receipt. Neither was built.

The measurement found something else. Linux kept the noise fill in its cache in units of a megabyte or more, so a put dirtied 0.8 to 2.1 MB. Dropping
those pages at open, and turning read-ahead off, brought that to 41 KB. Groups of 16 went from 6,300 to 8,400 copies a second to 10,900 to 18,300, in
three alternating runs each. At first I did that for every file, and a start then took up to 17 s, reading the notices of feeds a page at a time.

## Device writes, by file system

These are a device's counts for each copy
when 50 MB is published on `newsroom`, with the whole test network on one loop device. Requests include flushes.

| File system | 12 servers | 60 servers |
|---|---|---|
| ext4 | 39.8 KB in 2.0 requests | 40.3 KB in 3.2 |
| ext4 with no journal, which writes the inode at each flush | 42.0 KB in 2.6 | 45.0 KB in 4.3 |

## Made-up disks

The `full_disk` example makes up each block when it is read. That takes about a millisecond, which is left out of the processor's share.

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### Faults

The store assumes that a flush is honest, and that a torn write damages only the pages it touches.

| Fault | Result |
|---|---|
| Power cut during a put | Earlier blocks are untouched. Each new one is whole or absent |
| A bad table page | Rebuilt from its slots at the next start. If none of them can be read, the server does not start |
| A bad header | The other is used. With both bad, `S` follows from the size of the file |
| A slot fails its checks | The block is dropped, repair is told, and the alarm is raised |
| A slot cannot be read | The same, but it is tried again at the next start |
| Writes fail | They go to the next holder, and the alarm is raised. Reads continue |
| The file is missing, short or another server's | The server does not start, and never makes a store by itself |
| The file is removed while in use | No more receipts, and the server stops within 5 s |

### Room

`capacity` covers everything that the server writes. A twentieth of it, from 512 KiB to 64 MiB, is left for the small files. Spent tokens take a 128th, from 192 KiB to 64 MiB, of which the first 4 MiB come from that. Publishes may fill 80%
of the slots, and only repair the rest (R6). Losing a tenth of a full fleet's holders brings the others to 89%. No saved copy is ever evicted.

`server resize` changes the number of slots in place. The table grows or shrinks by nine pages at a time, which is one slot, so the other slots keep
their offsets. Blocks in slots that go are first copied to random free ones. After a crash the store has one size or the other, and every block.
