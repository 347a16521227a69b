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
