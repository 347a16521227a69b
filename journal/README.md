# Journal

Each file records one decision: the problem, the options with their numbers, and what failed. An entry describes the code as it was then, and [the docs](../README.md#documentation) describe it now.

## Storage and repair

- [ancestors](ancestors.md): Stack blocks as OFF does, and code and place them as Anarcast does.
- [block-size](block-size.md): Blocks stay at 32 KiB.
- [compression](compression.md): Compress each piece with DEFLATE, when it pays.
- [slot-store](slot-store.md): Keep blocks in one noise-filled file of random slots.
- [placement](placement.md): Where a block's third copy goes.
- [ring-points](ring-points.md): Scale ring points by the network's usual capacity.
- [guards-hold-nothing](guards-hold-nothing.md): Guards store no blocks.
- [repair](repair.md): Holders compare digests and pull missing copies.
- [repair-queue](repair-queue.md): Which of the repair queue's special rules are worth keeping.
- [changing-in-place](changing-in-place.md): Resize and move a server without handing its blocks over.

## Links and circuits

- [cover](cover.md): Pad all three links in full.
- [tick](tick.md): A reader's tick is 100 ms.
- [pocket](pocket.md): The slow lane has a 625 ms tick.
- [circuits](circuits.md): The handshake, and how paths are chosen.
- [congestion](congestion.md): Use BBR on every socket.
- [fast-start](fast-start.md): Start on a second, faster link, with two fat circuits and ten thin ones.
- [full-root](full-root.md): Fill the root stack, and let the first feed circuits live longer.
- [two-guards](two-guards.md): One active guard, not two.
- [silent-hop](silent-hop.md): Notice a silent hop quickly, and keep spare circuits.
- [leaving-guards](leaving-guards.md): Judge a guard by its failed paths, not by a clock.
- [interruptions](interruptions.md): A pause or a suspicion costs only its own time.
- [tail](tail.md): What the slowest 1% of fetches wait for.
- [hedging](hedging.md): When a courier gives up on a holder.
- [fair-guards](fair-guards.md): Share a full guard between addresses.
- [uneven-fleet](uneven-fleet.md): Spread clients and reads by bandwidth, with room for a failure.
- [large-store](large-store.md): A real store of 545,000 blocks, through a loss and a crash.
- [crowds](crowds.md): Admit a crowd that arrives at once.
- [cost-per-reader](cost-per-reader.md): Cut what an idle reader costs.
- [read-cost](read-cost.md): Cut what a busy reader costs.

## Privacy

- [privacy-measurements](privacy-measurements.md): The full tables behind the threat model.
- [fast-start-privacy](fast-start-privacy.md): What a fast start gives away, and one feed to a courier.
- [link-timing](link-timing.md): Equal batches on a fixed tick were not enough.
- [random-moments](random-moments.md): Send and acknowledge every packet at a random moment.
- [link-scores](link-scores.md): Two link scores over the limit were most likely chance.
- [cache-timing](cache-timing.md): Keep a courier's cache from showing in its reply times.
- [own-guard](own-guard.md): Hide a publish from the publisher's own guard.
- [bait-keys](bait-keys.md): Keep a made-up key from drawing reads to a guard.
- [identifying-details](identifying-details.md): Call a file checked only if no part was skipped.

## Publishing and paying

- [publishing](publishing.md): Make a publish fast.
- [slow-uploads](slow-uploads.md): Send a slow lane's uploads in parcels, through both circuits.
- [resume](resume.md): Resume transfers without leaving a record.
- [what-gets-published](what-gets-published.md): Give no key if the source changed.
- [throttled-writes](throttled-writes.md): A courier starts only the writes that its bandwidth can finish.
- [last-room](last-room.md): Share the last room without showing who wants it.
- [rationed-passes](rationed-passes.md): Ration passes with blind tokens.
- [seats](seats.md): Who witnesses a token, and when they may vote.
- [wallet-state](wallet-state.md): Give the wallet one typed state.
- [paid-work](paid-work.md): Plan all paid work in one place.

## Feeds and the page

- [posting](posting.md): Order posts by Paxos, at fixed moments.
- [finding-entries](finding-entries.md): Send every feed's notices to every client.
- [catching-up](catching-up.md): Find the feeds with news from checklists.
- [kept-stories](kept-stories.md): Keep stories in a file of noise.
- [page](page.md): The client saves files, and a tab gets in with a one-time link.
- [articles](articles.md): Rebuild articles from a fixed list of elements.
- [pdf](pdf.md): Draw a PDF's pages in the client.
- [pdf-text](pdf-text.md): Read a PDF's text once, for the check and the viewer.

## Stewards

- [roster](roster.md): Count signed lists, and send small updates.
- [steward-chain](steward-chain.md): Change the stewards by a chain of amendments.
- [switch-over](switch-over.md): Change the rules for writing while the network runs.

## Testing and measurements

- [simulator](simulator.md): Run the real code in a scheduler of our own.
- [testnet](testnet.md): Run real processes on one machine.
- [test-time](test-time.md): Build the simulator's tests as one program, and leave the nine longest to CI.
- [history-checker](history-checker.md): Judge the promises from a record.
- [news-benchmark](news-benchmark.md): Measure feeds on real processes.
- [thousand-servers](thousand-servers.md): What a raid costs 1,000 servers.
- [rush](rush.md): Send waves of visitors at a fleet, and step older fast starts down to make room for new ones.
- [large-run](large-run.md): Run 252,000 clients on many machines.
- [baseline](baseline.md): The first measurements.
- [measurements-0.2](measurements-0.2.md): The figures of 0.2.
- [measurements-0.3](measurements-0.3.md): The figures of 0.3.
