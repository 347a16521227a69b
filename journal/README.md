# Journal

Each file records one decision: the problem, the options with their numbers, and what failed. An entry describes the code as it was then, and [the docs](../README.md#documentation) describe it now.

## Storage and repair

- [ancestors](ancestors.md): Stack blocks as OFF does, and code and place them as Anarcast does.
- [block-size](block-size.md): Blocks stay at 32 KiB.
- [compression](compression.md): Compress each piece with DEFLATE, when it pays.
- [folder-trees](folder-trees.md): Folders as trees, editions, and Brotli in units of 128 KiB.
- [search-index](search-index.md): One sorted table, phrases without positions, and what an edition costs.
- [editions-and-search-in-use](editions-and-search-in-use.md): An edition that held its base's key, silent misses, and the price of copies (B690 to B699).
- [keys-in-editions](keys-in-editions.md): An edition may hold no file key at all (B691).
- [silent-misses](silent-misses.md): Escaped, deleted and wrapped words (B697 to B699, B780).
- [large-leaks](large-leaks.md): The marks for a million files, and why some stay missed.
- [counting-a-search](counting-a-search.md): the rounds and bytes of a search of a million files, and passes that waited in order.
- [slot-store](slot-store.md): Keep blocks in one noise-filled file of random slots.
- [placement](placement.md): Where a block's third copy goes.
- [ring-points](ring-points.md): Scale ring points by the network's usual capacity.
- [guards-hold-nothing](guards-hold-nothing.md): Guards store no blocks.
- [repair](repair.md): Holders compare digests and pull missing copies.
- [last-copies](last-copies.md): A last copy is always repaired, within a budget for each operator.
- [spare-copies](spare-copies.md): Secret copies outlast an aimed raid, and armour did not earn its place.
- [independent-raid](independent-raid.md): What an independent raider found in spare copies (B680 to B684).
- [repair-queue](repair-queue.md): Which of the repair queue's special rules are worth keeping.
- [zones](zones.md): No hosting company has all copies of a block, or the seats that a quorum needs.
- [repair-by-danger](repair-by-danger.md): Last copies are repaired while the stewards wait, and publishes go on (B517, B630).
- [changing-in-place](changing-in-place.md): Resize and move a server without handing its blocks over.
- [largest-tenth](largest-tenth.md): A bound on ring points that follows the fleet (B1002).
- [whole-needs-proof](whole-needs-proof.md): A file is fully indexed only with proof.
- [one-safety-module](one-safety-module.md): One module for what a tenth can destroy.
- [parked-blocks](parked-blocks.md): A rightful holder gets its block, whatever fallbacks say.
- [spare-copies-by-timetable](spare-copies-by-timetable.md): Spare copies by timetable.
- [spare-copies-for-life](spare-copies-for-life.md): Spare copies through a network's life.
- [free-last-copies](free-last-copies.md): A last copy is free if others can decode its stripe.
- [repair-pace](repair-pace.md): Repair's pace follows what surveys find missing.
- [one-round-writes](one-round-writes.md): A write makes one round, and remembers who stalls.

## Links and circuits

- [cover](cover.md): Pad all three links in full.
- [tick](tick.md): A reader's tick is 100 ms.
- [pocket](pocket.md): The slow lane has a 625 ms tick.
- [circuits](circuits.md): The handshake, and how paths are chosen.
- [tests-changed-by-the-rush](tests-changed-by-the-rush.md): The tests that the browser, the usher and the rush changed, with a verdict on each.
- [tests-changed-by-visits](tests-changed-by-visits.md): The tests that visits, raids and leaks made weaker, and why.
- [legs-and-tails](legs-and-tails.md): Cut the circuit at the middle, and let the middle keep time (B111, B516).
- [legs-and-tails-held-back](legs-and-tails-held-back.md): Why the first legs and tails failed their tests (B600 to B602).
- [lockstep](lockstep.md): A middle that keeps time both ways hides a guard's marks, but costs too much, and lets a middle signal to a watcher.
- [tails-in-a-crowd](tails-in-a-crowd.md): Dial any courier cold, hide first tails on quiet links, and keep standbys in place of `Span` (B603, B604).
- [bridges](bridges.md): A bridge is a secret path on a real website, to one guard (B521 to B523).
- [browser-client](browser-client.md): The same client as WebAssembly, and what a locked screen did to its guards (B710).
- [congestion](congestion.md): Use BBR on every socket.
- [fourth-hop](fourth-hop.md): Put an usher between a visitor's guard and its middle (B740, B742).
- [usher-checked-from-outside](usher-checked-from-outside.md): Warm guards and lost packets take the usher past its marks (B800 to B803).
- [one-guard-in-a-visit](one-guard-in-a-visit.md): Keep a visitor to one guard, and why a pass gets no usher (B801 to B803, B840, B843).
- [visits-waits](visits-waits.md): Where a visit's waits go, and why no errand orders a whole range (B741).
- [a-visit-traced](a-visit-traced.md): A visit's megabyte hop by hop, and the usher's price (B743, B830 to B833).
- [one-visit-for-everyone](one-visit-for-everyone.md): Give every start one visit, and lower rates instead of refusing (K19, K23).
- [pocket-tail](pocket-tail.md): Why the slowest fetches on `pocket` were slow, and the step that still is.
- [flat-timetable](flat-timetable.md): A burst of two minutes and then one rate, steps in place, and what a shorter burst cost in hiding.
- [holding-field](holding-field.md): Hold `field` between shared marks, with middles from the whole house.
- [fast-start](fast-start.md): Start on a second, faster link, with two fat circuits and ten thin ones.
- [full-root](full-root.md): Fill the root stack, and let the first feed circuits live longer.
- [two-guards](two-guards.md): One active guard, not two.
- [silent-hop](silent-hop.md): Notice a silent hop quickly, and keep spare circuits.
- [leaving-guards](leaving-guards.md): Judge a guard by its failed paths, not by a clock.
- [interruptions](interruptions.md): A pause or a suspicion costs only its own time.
- [tail](tail.md): What the slowest 1% of fetches wait for.
- [failed-guards](failed-guards.md): What the slowest fetches wait for in 0.6 (B841, B842).
- [hedging](hedging.md): When a courier gives up on a holder.
- [resuming-legs](resuming-legs.md): A visit's spare legs outlive its guard, and its running ones do not (B1911).
- [fair-guards](fair-guards.md): Share a full guard between addresses.
- [uneven-fleet](uneven-fleet.md): Spread clients and reads by bandwidth, with room for a failure.
- [small-files](small-files.md): Close and flush small files as carefully as fetched ones.
- [full-disks](full-disks.md): A holder of 11 million blocks: hints for lost blocks (B770), its start, and repair's floor.
- [monthly-limit](monthly-limit.md): A month's traffic as the bandwidth, with no date and no file.
- [large-store](large-store.md): A real store of 545,000 blocks, through a loss and a crash.
- [crowds](crowds.md): Admit a crowd that arrives at once.
- [cost-per-reader](cost-per-reader.md): Cut what an idle reader costs.
- [relay-cpu](relay-cpu.md): The floor under a relay's processor time, and how near it came.
- [read-cost](read-cost.md): Cut what a busy reader costs.
- [reading-ahead](reading-ahead.md): Read ahead in place of padding, what couriers see of it, and why a megabyte keeps its second round trip.
- [cold-holders](cold-holders.md): A courier dials a block's three holders at once so a frozen one costs a short wait. Asking the quickest leaked.
- [warm-holders](warm-holders.md): Keeping every holder connected gained 0.3 s, collapsed among 3,000 real servers, and was removed.
- [the-middle-ticks-down](the-middle-ticks-down.md): Hide lost packets with the middle's tick, and no cushion (B2122, B2541).
- [a-fetch-hop-by-hop](a-fetch-hop-by-hop.md): A trace that releases leave out, and where a read's round trip goes.
- [changes-of-tail](changes-of-tail.md): Make a change of tail cheap, and keep tails short (B3620 to B3622).
- [spares-and-handovers](spares-and-handovers.md): A pair of spares at each middle, and why tails stay short (B3020, B3021).
- [the-launch-keeps-its-beat](the-launch-keeps-its-beat.md): Where a launch's time goes, and what a shorter beat would give away.
- [a-launch-traced](a-launch-traced.md): Small gains in a launch, and why the wait for the beat overlaps nothing.
- [carrier-one-owner](carrier-one-owner.md): The carrier has one owner.
- [links-on-a-plan](links-on-a-plan.md): What links cost a monthly plan.
- [a-rush-on-savings](a-rush-on-savings.md): Later choices go to servers that can burst (B5025).
- [records-in-place](records-in-place.md): Our own TLS records gained too little, and the floor of a visit's processor time.

## Privacy

- [privacy-measurements](privacy-measurements.md): The full tables behind the threat model.
- [fast-start-privacy](fast-start-privacy.md): What a fast start gives away, and one feed to a courier.
- [link-timing](link-timing.md): Equal batches on a fixed tick were not enough.
- [random-moments](random-moments.md): Send and acknowledge every packet at a random moment.
- [link-scores](link-scores.md): Two link scores over the limit were most likely chance.
- [cache-timing](cache-timing.md): Keep a courier's cache from showing in its reply times.
- [own-guard](own-guard.md): Hide a publish from the publisher's own guard.
- [bait-keys](bait-keys.md): Keep a made-up key from drawing reads to a guard.
- [uploads-on-field](uploads-on-field.md): Keep both circuits busy on a home line, and outlast its dropouts.
- [cleaning](cleaning.md): Copy only the listed parts of a photo or video, and fit the summary on one screen.
- [identifying-details](identifying-details.md): Call a file checked only if no part was skipped.
- [usher-on-steady-circuits](usher-on-steady-circuits.md): It costs a third more traffic (B802).
- [twins-on-calm-and-starved-cores](twins-on-calm-and-starved-cores.md): B833 and B711 were not found, but a starved client shows when it is busy.
- [pocket-under-faults](pocket-under-faults.md): Does a `pocket` client send more when it is busy, under faults?
- [mixing-records](mixing-records.md): Mix records among their pages.
- [hidden-footage](hidden-footage.md): Footage that an editor only hid.

## Publishing and paying

- [publishing](publishing.md): Make a publish fast.
- [slow-uploads](slow-uploads.md): Send a slow lane's uploads in parcels, through both circuits.
- [upload-speed](upload-speed.md): Give `archive` an uplink of 40 MiB/s, and keep it full.
- [resume](resume.md): Resume transfers without leaving a record.
- [what-gets-published](what-gets-published.md): Give no key if the source changed.
- [throttled-writes](throttled-writes.md): A courier starts only the writes that its bandwidth can finish.
- [last-room](last-room.md): Share the last room without showing who wants it.
- [rationed-passes](rationed-passes.md): Ration passes with blind tokens.
- [seats](seats.md): Who witnesses a token, and when they may vote.
- [wallet-state](wallet-state.md): Give the wallet one typed state.
- [paid-work](paid-work.md): Plan all paid work in one place.
- [allowance-slots](allowance-slots.md): An allowance is drawn in slots.
- [picks-need-what-seals-need](picks-need-what-seals-need.md): Offer only randomizers that a seal can complete.
- [spent-tokens-merge](spent-tokens-merge.md): Spent tokens merge by union.
- [covered-text](covered-text.md): Finding covered text.
- [second-seals](second-seals.md): Have other operators seal every stripe again.

## Feeds and the page

- [posting](posting.md): Order posts by Paxos, at fixed moments.
- [finding-entries](finding-entries.md): Send every feed's notices to every client.
- [catching-up](catching-up.md): Find the feeds with news from checklists.
- [broadcast](broadcast.md): Broadcast the headlines, with an index that holders sign.
- [keepers](keepers.md): Holders hand feeds over from a recorded set of keepers.
- [merging-feeds](merging-feeds.md): Replace Paxos and the keepers by notices that merge.
- [check-of-merging-state](check-of-merging-state.md): What a stranger found in the new feeds and repair.
- [kept-stories](kept-stories.md): Keep stories in a file of noise.
- [page](page.md): The client saves files, and a tab gets in with a one-time link.
- [articles](articles.md): Rebuild articles from a fixed list of elements.
- [pdf](pdf.md): Draw a PDF's pages in the client.
- [pdf-text](pdf-text.md): Read a PDF's text once, for the check and the viewer.
- [zips-as-folders](zips-as-folders.md): one member of a zip, by ranges.
- [the-page-by-paths](the-page-by-paths.md): B518, B519, B520, B670: folders, links and documents in the page.
- [the-page-in-a-browser](the-page-in-a-browser.md): B720, B721: one set of handlers for the local page and the site, its size, and saving.
- [trying-the-site](trying-the-site.md): B810 to B819: ways in which a reader with bridges still connected directly, and other finds.
- [one-identity-for-entries](one-identity-for-entries.md): An entry has one identity, and stories are worked out once.
- [films-in-a-browser](films-in-a-browser.md): Playing a film as it arrives: the library, reading ahead, and what WebKit does at a seek.
- [languages](languages.md): Six languages that change without a reload, errors as codes, and the bytes that paid for them.
- [links-for-chats](links-for-chats.md): Name the site in `network.toml`, and give links to it only when asked.
- [saves-that-outlast-a-tab](saves-that-outlast-a-tab.md): Unfinished saves and follows under a passphrase, and what the storage shows.
- [what-tabs-share](what-tabs-share.md): What tabs share.

## Stewards

- [roster](roster.md): Count signed lists, and send small updates.
- [steward-chain](steward-chain.md): Change the stewards by a chain of amendments.
- [stewards-follow-the-majority](stewards-follow-the-majority.md): Each steward takes over what a majority has decided.
- [switch-over](switch-over.md): Change the rules for writing while the network runs.
- [decisions-recorded-once](decisions-recorded-once.md): Each decision of the stewards is recorded once.
- [purses](purses.md): A monthly plan's savings, and bursts to the port.
- [port-in-the-roster](port-in-the-roster.md): A server's port, in records that were signed without one.
- [a-month-of-volunteers](a-month-of-volunteers.md): The second fleet for a simulated month, and what binds it.
- [package-and-alerts](package-and-alerts.md): A Debian package, and a steward's metrics.
- [standings](standings.md): New, settled and away servers.
- [a-status-that-is-true](a-status-that-is-true.md): A status that passes only when it knows.
- [growing-in-steps](growing-in-steps.md): Admitted servers join in steps.

## Testing and measurements

- [simulator](simulator.md): Run the real code in a scheduler of our own.
- [testnet](testnet.md): Run real processes on one machine.
- [test-time](test-time.md): Build the simulator's tests as one program, and leave the nine longest to CI.
- [pinning-0.6](pinning-0.6.md): One small stored network holds 0.6's formats (B910).
- [seeds-0.6](seeds-0.6.md): New seeds lose nothing, but 0.3% break the rules for a visitor's links.
- [seeds-0.7](seeds-0.7.md): Half of those ranges again, with no such failure, and the old reproductions.
- [seeds-0.8](seeds-0.8.md): Nine of 5,000 new seeds fail, with nothing lost, and no old bug is back.
- [tests-changed-by-the-final-check](tests-changed-by-the-final-check.md): Each test that the last fixes changed, with a verdict.
- [shorter-manual](shorter-manual.md): Say each fact once, and leave timers and postcard fields to the code.
- [tests-changed-by-merging](tests-changed-by-merging.md): Each test that the redesigns of feeds, repair, the roster and the allowance changed.
- [history-checker](history-checker.md): Judge the promises from a record.
- [promise-check-0.6](promise-check-0.6.md): Each promise of 0.6 on real processes, the limits that were missed, and a verdict on changed tests.
- [news-benchmark](news-benchmark.md): Measure feeds on real processes.
- [stewards-checked-from-outside](stewards-checked-from-outside.md): What an independent check of the stewards' table found (B575 to B577).
- [three-thousand-servers](three-thousand-servers.md): What grew with a fleet of 3,000.
- [where-the-time-goes](where-the-time-goes.md): The main job among 3,000 servers on many machines, step by step.
- [thousand-servers](thousand-servers.md): What a raid costs 1,000 servers.
- [rush](rush.md): Send waves of visitors at a fleet, and step older fast starts down to make room for new ones.
- [sharing-a-rush](sharing-a-rush.md): Share a rush on the marks, and end the oldest visits first.
- [a-rush-at-full-density](a-rush-at-full-density.md): Trace the slowest visitors, and run a rush on 30 servers of full size.
- [large-run](large-run.md): Run 252,000 clients on many machines.
- [baseline](baseline.md): The first measurements.
- [measurements-0.2](measurements-0.2.md): The figures of 0.2.
- [measurements-0.3](measurements-0.3.md): The figures of 0.3.
- [measurements-0.4](measurements-0.4.md): The figures of 0.4.
- [measurements-0.6](measurements-0.6.md): Every run behind the figures of 0.6, beside 0.5, Tor and Tahoe-LAFS.
- [interfaces-0.8](interfaces-0.8.md): The command, the SDK, the page and the site on new sizes, beside 0.7 and 0.6.
- [scenarios-that-post](scenarios-that-post.md): Scenarios that post, pay and decide.
- [public-mail-and-zips](public-mail-and-zips.md): Public mail and zips, against Python.
- [what-0.7-costs-a-fetch](what-0.7-costs-a-fetch.md): The same waits as 0.6, and 5% more processor time.
- [links-tests-made-strict](links-tests-made-strict.md): Three checks of the links that 0.6 had loosened.
- [tests-changed-in-0.8](tests-changed-in-0.8.md): Tests, checkers and promises that changed in 0.8.
- [outside-check-0.8-first](outside-check-0.8-first.md): The first outside check of 0.8.
- [outside-check-0.8-second](outside-check-0.8-second.md): The judge and an upgrade, after the carrier's changes.
- [upgrade-to-0.8](upgrade-to-0.8.md): What 0.7 stored and documented, on 0.8.
- [outside-check-0.8-third](outside-check-0.8-third.md): Raids again, the new features, and what nothing checks.
- [outside-check-0.8-last](outside-check-0.8-last.md): Raids, the install and the upgrade, on the last build.
- [raid-work](raid-work.md): A raid's work follows a holder's blocks, not the fleet.
- [marks-0.8](marks-0.8.md): Every mark of 0.8, as met, missed or not run.
- [quick-checks](quick-checks.md): Check one area at a time.
- [crates-by-role](crates-by-role.md): One crate for each role, and no code for peers that run 0.6.
- [tests-changed-in-0.9](tests-changed-in-0.9.md): A second reading of each test and promise that changed.
- [a-simulated-year](a-simulated-year.md): A network's year, with a checker that counts the copies on its disks.
- [pushing-a-rush](pushing-a-rush.md): What gives way first, on unequal ports and plans.

## Bugs

Entries on single bugs are in [a folder of their own](bugs/README.md).
