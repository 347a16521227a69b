# A month's traffic as the bandwidth

**Problem.** Servers are rented with so many terabytes a month. `bandwidth` counted only what is sent, without headers, so no setting could promise a bill.

| Option | Why not |
|---|---|
| A counter on the disk, reset on a date | It needs the provider's date and time zone, a true clock and a disk with room. A seized disk would show how busy the server was (R14) |
| The same, with the rate set to what is left ÷ the days left | A lane's room would follow what others had read |
| Only divide the limit by 31 days | Nothing would bound what is received, resent or spent on headers. A courier receives three bytes for each that it brings |
| **Divide it, and count packets against an allowance that is earned while the process runs** | Chosen |

The allowance starts at nothing, and follows the monotonic clock. So any 31 days are within the limit, and there is nothing to store or to get wrong. The price is that time switched off earns nothing.
The quotient is the `bandwidth` that the roster, the lanes and repair already use, so the stewards learn it with no new message.

**Roofline.** A full packet of 1,500 bytes carries 1,448, so 95% is the most that can be of use. Ticks make smaller packets, and each is acknowledged. The server plans with 80%, which was chosen and not tuned.

- Links never wait (R7). What they move holds calls and strangers back. Only a debt of a minute ends them.
- Each way gets half of a limit that counts both, so that a flood inwards does not hold back the blocks that it is sending.
- Linux's `TCP_INFO` gives each socket's packets and resent bytes. Each packet is billed as IPv6 on Ethernet.

**A wrong guess:** that a kill could gain nothing. Writes are paid for first, but a read is paid for after its bytes have come. The first test read 16 KiB at a time under a limit of 300 MB, and 200 kills passed that by 0.04%.
No socket can refuse bytes that are on their way. The test now reads 4 KiB, as rustls does. A margin of ten hours' traffic covers this, which is 5.6 GB at the smallest limit that is allowed.

## Measured

`scripts/bill.py`: 12 servers with 4 TB a month, 20 busy readers and a reporter for two minutes, packets of 1,500 bytes, and two servers killed every 15 s. One run each, of a debug build on a busy machine.

| | With no limit set | With it |
|---|---|---|
| Sent, of the month's share for that time, by the firewall's count | 278 to 1,242% | 42 to 65% |
| Received | 129 to 1,069% | 21 to 56% |
| The server's own count, of the firewall's | | 102 to 103% |
| Fetches, all exact | 1,778 | 108 |

There the planned rate was the bound, and no link was ended. In the tests of `runtime/src/quota.rs`, greedy sockets get 97 to 100% of a month.

In another run only two holders had a limit, of 1 TB, and a `newsroom` client published six files of 8 MB. All were saved and exact, in 6 to 15 s each.
What those two received ran 0.5 to 6 MB ahead of their share, since a socket's buffer fills before it is read. So the smallest margin covers about 900 kills a month at such a moment.

**Left (B772).** A holder does not refuse blocks for lack of allowance, and a small plan with a large disk is only advised against. Whoever sends a server six hours of its traffic can keep it quiet, unless it counts only what is sent.
