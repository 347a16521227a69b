# Guards hold nothing, and room comes back

Version 0.2 kept a third of the copies on guards, and hid each publish from them with handovers, stand-ins and lent room. Reviews then found that a seized guard named a new
stripe, that slow holders sent reads to a guard, and that a refused upload filled the network for good. One cause lay under all of them, so we removed it: guards hold nothing.

## Three copies at the upload

`Store` now writes all three copies, and `Seal` only confirms them. The other way, two at the upload and one at the seal, needs room at the seal, which was how a finished upload
could still be refused. It would also leave each disk short of the new stripe for a while. Measured with 20 and 60 reporters: 3.00 writes a block, against 3.02 to 3.83 before any handover.

The publisher no longer names the moment at which its stripes are offered. Holders use the next multiple of the period, which drops a field and the bit that it gave away about the publisher's clock.
A guard that stalls before every other moment scores 0.63, against 0.67 before.

## Who gets the last room

Evicting the oldest unsaved copy is not enough: twenty publishes that need 107% of the room all stop at 93%, or evict each other. Options, of which only the last was built:

| Option | Why not |
|---|---|
| Each blocked publish gives up after a random time, and frees its room | With half a second for the news to travel, two rivals both give up about one time in four (calculated). A refusal comes only when the upload ends |
| Older publishes evict younger ones | The rank would tell holders which stripes are one file |
| Reserve room at every start | A pass could reserve the whole network at no cost |
| Reserve only when under 2 GiB is free | Chosen. A pass could fill such a network anyway |

The price is that on such a network a pass shows when others start publishing. The threat model says so.

What went wrong on the way:

- Two keepers, either of which may grant, promised 216 stripes in room for 212. The second had refused some of the first one's grants, and so did not count them. Four of eighteen publishes
  then failed. Now it notes them whatever it thinks. Copies on their way to the disk also counted as room.
- A large file asks for a little before it knows its size. Small files were refused in that moment, and a mix saved 76% of the room. They now wait for up to 5.5 s. Mixes of files up to an eighth of the room save 96%.
  With files of up to 80% of it they save 87 to 96%, and none of the refused would have fitted in the rest.
- On 60 small disks, promising 99% of the room let the last publish fail, which left 78% saved. A stripe needs a rightful holder with room for 16 columns, and disks fill unevenly. The margin now grows with
  the square root of each disk's room. Large files also stopped asking for a part first, and the first keeper now hears of the second's grants.
- A resumed publish evicted its own oldest stripes to make room for its next ones. Asking whether a copy is there now moves it to the back of the line.
- Asking for room before fetching randomizers took a first 1 MB on `desk` from under 7 s to 7.3 s. Small files now ask beside the download, and only the upload waits.

## Decoy reads bought nothing

Each courier read a random block every 4 s, so that a read would prove nobody's interest. On version 0.2 in the simulator, with 12 servers, we counted the windows of 65 s in which a holder
was asked for the first column of one of a file's stripes:

| Stripes stored | Nobody read the file | Someone did |
|---|---|---|
| 16 | 43 of 100 | 100 of 100 |
| 160 | 4 of 100 | 98 of 100 |
| 800 | 0 of 100 | 100 of 100 |

A real network starts with 20,000 stripes. The decoys' other job, catching a holder that signs and drops, is now done by repair's sampled proofs. We deleted them.
They had one effect that we had not foreseen: they kept an idle courier's estimate of its holders' speed alive. Without them the worst first read beside frozen holders took 200 ms instead of 60.
The courier now starts from the time of a handshake, and takes 40 ms.

## One story for everyone

Each cache hit made a call, so that hits and misses meet the same faults. Now only the first six of a block do, and then one a minute. In the simulator, 10 and 100 readers of one block make 9 and 9 calls at once,
7 and 7 over 10 s, and 10 and 16 over ten minutes. Skipping the call from the first hit would show a single earlier reader whenever a holder fails.

## Reuse

The share of stripes over ten minutes old that serve two files, in the simulator with a grace period of 5 minutes and four reporters:

| | 60 servers, a file every 8 s | every 30 s | every 8 s, clients quit after each | 12 servers, every 4 s, quitting |
|---|---|---|---|---|
| One holder asked; leases of 15, 45 and 180 s | 99.6% | 92.1% | 96.6% | 98.8% |
| Up to four asked | 99.6% | 99.3% | 98.7% | 97.9% |
| Up to four; leases of 15 and 30 s (chosen) | 100% | 95.7% | 100% | 100% |

A client that quits wastes the stripes in its stock, and growing leases then kept them from others. Short leases cost a little where reporters stay online and seldom publish.
Asking many holders at once which has most fresh stripes would be quicker, but one that lied would win every pick.

## A resumed publish and its compressor

A piece's key stream follows from the salt and the plain piece, but encrypts the compressed one. Binding the key to the compressed bytes would change the file format. So the salt of a resumable publish now covers
the compressor's name, its version is pinned, and a test fails if its output changes under that name.

4 GB of zeros took 454 MB because each piece of 50 bytes kept the 16 KiB that the compressor had set aside. With a copy the client peaks at 49 MB.
