# Sharing a guard

One user with 8 `desk` and 111 `reader` clients shut everyone out of a small network, because a guard admitted whoever came first. Only the chosen design was built.

| Option | Why not, or why |
|---|---|
| A fixed limit for each address | Too low for a Tor exit, or too high for a small guard. It would also stop benchmarks, which run thousands of clients from one address. |
| Each address may take a part of what is free | Nobody is ever cut off. But with a part of four fifths, one stranger still leaves everyone else a fifth, for good. |
| Proof of work for every link | It is paid once and the link lasts, so at 0.5 s a link one laptop fills a guard of 2,000 in 17 minutes. Phones pay most. |
| Strictly equal shares | A stranger who arrives later cuts an honest campus down to half. |
| **No limit until a newcomer is refused; then the greediest address gives way** | Chosen. |

A guard cannot tell a campus from a stranger, so the rule has two floors. An address with an eighth of the guard or less never loses a link, and none gives way to an address that would then hold over half as much.

Cutting one link for each newcomer is not enough, since the stranger redials faster than anyone. The address loses an eighth of what it holds, and may add nothing for 30 s.

The guard need not be the narrowest point. If the middles are full, the guard has room and the newcomer still gets no circuit. So a refusal from further on counts too, when it leaves the link with no circuit at all.

The puzzle does nothing against one address, which the shares handle. It slows someone who uses many addresses to cut a campus down. I first set it for every link to a full guard. Refused clients
then solved one at each redial and gained nothing by it, and two simulated floods did not finish in five minutes. Now only a newcomer who will displace somebody pays.

Guards keep a reserve for clients who say that their own guard has failed, and such clients can take the room of fast lanes. A stranger can say that too, so an address with over half of a shared guard is not believed.

The guard now answers the lane byte before a link starts, which adds a round trip to each dial. Setting the puzzle inside a running link would have saved that, but every waiting link would have cost its padding.

## The flood

`cargo run --release --example crowded_guards` floods a test network of 12 servers, whose 4 guards admit 30 clients each. One loopback address runs 8 `desk` and 111 `reader` clients. At each guard it also
holds 40 links that claim the reserve and 1,200 silent connections, and makes handshakes in 8 loops with no pause. Ten readers on one other address were there first, and fetch all the time. A newcomer
arrives each second and stays for 20, and half of them share the readers' address.

One run of a debug build, on a shared 32-core virtual machine that other work kept busy. Times are the median, the 95th percentile and the worst.

The simulator's test `guards` does the same where places, the guards' bandwidth or the middles' bandwidth runs out first. Its control is a newcomer at the flood's own address, who stays out.

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### Rules

A **source** is an IPv4 address or an IPv6 /48. Its **share** is the sum of its links' parts of the guard. Each link counts by its places or its bandwidth, whichever part is larger. Sources are kept in memory only.

| When | Then |
|---|---|
| A newcomer does not fit, or has no circuit because a middle or courier is full | The source with the largest share loses an eighth of it, newest links first, and may add none for 30 s |
| That source has an eighth of the guard or less | It loses nothing. That is about 300 readers on a 1 Gbit/s guard |
| It has no more than twice what the newcomer's source would have | It loses nothing |
| A new link is about to displace others | Its client first solves a puzzle: about 20 ms of one core, and up to 16 times that while more than ten are solved a second |
| A source has over half of a guard that others use | It gets none of the reserve for clients whose own guard has failed |
| Too many handshakes are unfinished | The source with most of them loses its oldest |

The metrics `guard_puzzles` and `guard_links_displaced` count these.

### Limits

- Whoever shares an address with a flood shares its fate. Through Tor, each guard is reached on a circuit of its own.
- Someone with many addresses can still fill a guard, and can cut a large source down to an eighth. Its readers then move to their other guards.
- A flood that fills the guard's port, or its processors with handshakes, is not stopped here.

### Who is admitted

A guard gives 90% of its `bandwidth` to lanes, and a middle or courier 70%. A full guard is shared between addresses.

| Who asks | Is admitted until |
|---|---|
| A newcomer on `pocket` or `reader` | The guard has its share of 85% of the narrowest house, by the roster's bandwidths, or has `clients_max` clients. A house of 4 to 6 servers keeps back one server's share instead of 15% |
| A newcomer on a faster lane | Three quarters of that |
| A client whose guard failed (`Mode` 2), and any circuit | The server's whole share is taken, and a third more than `clients_max` |

When a server is full, a `pocket` or `reader` client of the last kind takes the room of the largest fast link or circuit. That one is
closed for lack of room, and its client warns its user. A guard takes `Mode` 2 on trust.
