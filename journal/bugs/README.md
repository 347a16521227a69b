# Bugs

One file for each: who found it, its cause, the fix and its cost.

- [B1](b01-one-full-house.md): stripes that were saved in one house were never repaired
- [B2](b02-retire-without-proof.md): `server retire` said "safe to switch off" with the only copies
- [B3](b03-reads-after-growth.md): saved files were "not found" after fast growth
- [B4](b04-bad-header-growth.md): growing a store with a bad header destroyed its blocks
- [B5](b05-hung-disk.md): a disk that hung was never repaired
- [B6](b06-receiver-that-cannot-pull.md): a holder that could not dial out held up repair
- [B7](b07-lost-writes.md): a disk that lost its writes stayed repair's target
- [B8](b08-publishes-with-one-house-full.md): with one house full and one server down, publishes failed
- [B9](b09-self-eviction.md): a lone publish evicted its own upload
- [B10](b10-remains-sent-for-ever.md): a holder sent the same blocks without end
- [B11](b11-blocks-stored-twice.md): blocks were stored twice on one disk, for good
- [B12](b12-full-store-growth.md): a full store could not grow
- [B13](b13-guard-made-holder.md): a guard that was made a holder had one slot, and nothing said so
- [B14](b14-other-fetchs-file.md): a fetch delivered another fetch's unfinished file
- [B15](b15-error-at-close.md): a folder arrived with empty and cut files
- [B16](b16-shared-write-error.md): two folders shared one write error
- [B17](b17-resume-after-failed-flush.md): a repeat after a failed flush gave a wrong file
- [B18](b18-only-other-file.md): saving one entry gave another's bytes
- [B19](b19-one-name.md): fetches to one name replaced each other
- [B20](b20-secrets-published.md): a pass or a feed's secret was published
- [B21](b21-key-lost.md): a key was lost
- [B22](b22-access-lists.md): `--force` opened a file with an access list to others
- [B23](b23-damaged-prefix.md): `check` passed over a key with a damaged prefix
- [B24](b24-dead-save-folder.md): a dead disk that the page once saved to hung every fetch
- [B25](b25-erase-beside-start.md): `client erase` beside a start left the pass
- [B26](b26-deleted-home.md): a client whose home was deleted ran on, and wrote into the next one
- [B27](b27-folder-changes.md): a folder that gained or lost an entry got a key
- [B28](b28-folder-fetched-twice.md): a folder that had wholly arrived was fetched again
- [B29](b29-sudo-and-inodes.md): a first start with `sudo` locked the user out, and a disk with no inodes stopped a start
- [B30](b30-waiting-in-line.md): starts waited for each other, and commands past 1,024 failed
- [B31](b31-restored-stewards.md): restored stewards signed empty lists
- [B32](b32-forgotten-revocations.md): approving a server erased a revocation
- [B33](b33-dates-ordered-decisions.md): `second` ordered decisions by dates
- [B34 and B105](b34-bare-majority.md): a server that a bare majority admitted was never dropped
- [B35](b35-roster-never-saved.md): holders that came from 0.3 never saved their roster
- [B36](b36-restore-after-succession.md): a restored founder never rejoined
- [B37, B101 and B104](b37-removal-undid-decisions.md): removing a steward undid decisions
- [B38](b38-stale-change.md): a revoked server's waiting change brought it back
- [B39 and B106](b39-restored-ledgers.md): new ledgers brought back stopped passes and spent allowances
- [B40](b40-false-messages.md): "listed" after a revocation, and "approved" for a withdrawn move
- [B41](b41-volunteer-commands.md): three commands that worked against the guide
- [B42](b42-busy-readers-collapse-holders.md): busy readers collapsed holders that have a `bandwidth`
- [B43](b43-strangers-memory.md): any stranger made a server hold 180 MiB a connection
- [B44](b44-couriers-that-cannot-dial-out.md): couriers that cannot dial out kept their clients
- [B45](b45-silence-counted-as-no-copy.md): a holder that did not answer was counted as one without the block
- [B46](b46-no-spare-path.md): with only two working paths, a follower's feeds stopped
- [B47](b47-fetches-starve-other-errands.md): many fetches starved every other errand
- [B48 and K37](b48-slow-guard-not-left.md): a guard that answers, and cannot carry the lane, was never left
- [B49](b49-threads-at-the-start.md): a server aborted when short of descriptors or threads
- [B50](b50-pocket-padding-unbooked.md): idle `pocket` clients took small relays past their `bandwidth`
- [B51](b51-unread-page-is-not-empty.md): a repeated post added a second entry if a page could not be read
- [B52](b52-superseded-correction.md): a correction was reported as posted, and followers never got it
- [B53](b53-kept-stories-lost.md): kept stories were lost in four ways
- [B54](b54-cancelled-publish.md): a cancelled publish left the allowance overstated
- [B55](b55-steward-is-back.md): tokens that stood out were spent without consent
- [B56](b56-kill-loses-stories.md): a kill lost ten minutes of stories, and a full disk deleted them
- [B57](b57-stopped-clock-misses-post.md): a follower whose clock stood still missed a post
- [B58](b58-first-entries-not-new.md): `stories --new` omitted a kept feed's first entries
- [B59 and B107](b59-stewards-down.md): a restarted or upgraded client could not publish with two stewards down
- [B60](b60-counted-draw.md): a steward's crash during a draw marked the allowance for the period
- [B61](b61-lost-checkpoints.md): checkpoints were lost to a clock, to other publishes and to a card
- [B62](b62-dearer-post.md): a post cost more than it said, or paid for room twice
- [B63](b63-outage-burns-tokens.md): an outage made a memo of one token cost five
- [B64](b64-page-costs.md): the page paid twice from an old row, and stated false costs
- [B65](b65-old-backup.md): a backup from before the draw loses that period (open)
- [B65](b65-too-many-follows-lock-out.md): over 1,024 follows locked all kept ones out
- [B66](b66-fast-start-by-choice.md): the fast start was the default, and let a courier with a watcher name the reader
- [B67](b67-details-in-any-script.md): files were called "checked" with a path, address or number unlisted
- [B68](b68-details-left-unread.md): files were called "checked" with information, long values, profiles or times unlisted
- [B69](b69-last-visit.md): a client told its guard when it was last online
- [B70](b70-date-steps.md): steps of the date started fast starts without limit
- [B71](b71-pdf-notes.md): a filled PDF form was shown blank, and notes were dropped or cut
- [B72](b72-articles-meaning.md): articles and texts changed numbers, or lost text, with no notice
- [B73](b73-questions-take-turns.md): a story could be posted for good by mistake
- [B74](b74-missing-tracks.md): a video's picture or sound was left out unsaid, and some dialogs were untrue
- [B75](b75-browser-port.md): a browser's connection had closed before its suite began
- [B76](b76-excuses.md): limits and excuses that were written after a failing run
- [B77](b77-fragile-tests.md): tests that passed only on their own seeds, or were loosened
- [B77](b77-grants-test.md): the test of grants held only on its own seed
- [B77](b77-three-fragile-tests.md): tests that passed only on their own seeds
- [B78](b78-documents-disagree.md): the documents disagreed
- [B79](b79-stranded-notice.md): an unconfirmed post came back with its courier, and erased confirmed ones
- [B80](b80-stranded-closing.md): a failed closing came back and overruled confirmed posts
- [B81](b81-full-holders.md): a full holder said that a feed does not exist
- [B82](b82-few-operators.md): with three operators, one dead holder stopped posts
- [B83](b83-shared-pass.md): three unaltered homes stored 1.5 times their shared pass's allowance
- [B84](b84-paste-last-line.md): a paste at the prompt lost its last line
- [B85](b85-wrong-passphrase-unlocks.md): a wrong passphrase unlocked kept follows
- [B86 and B95](b86-other-network.md): another network's file destroyed a home's pass and paid work
- [B87](b87-prose-hides-pass.md): words before a secret made it "damaged"
- [B88](b88-process-namespace.md): commands in a container reported what they had not done
- [B89](b89-fetch-lands-elsewhere.md): a fetch exited 0 and saved into the client's view of a path
- [B90](b90-sdk-claims-home.md): an app on the SDK did not claim its home
- [B91](b91-newer-network-file.md): a newer network file was thrown away while the client ran
- [B92](b92-pipe-burns-allowance.md): a pipe that did not fit was refused only after spending
- [B93](b93-paused-downloads.md): paused downloads slowed every other fetch
- [B94](b94-faster-lane-erases-stories.md): a faster lane erased kept stories
- [B96](b96-silent-refresh.md): a refresh that reached nobody looked like a success
- [B97](b97-tokens-published.md): copies of a home's secret and tokens were published
- [B98](b98-full-log.md): commands aborted when standard error was on a full disk
- [B99](b99-erase-under-manager.md): `client erase` lost against a service manager
- [B100](b100-revived-entries.md): the upgrade from 0.3 brought disowned entries back
- [B102](b102-room-before-switch-over.md): before the switch-over, one publish that was too big filled the network
- [B103](b103-drain-empties-live-holder.md): a drain emptied the store of a server that was a holder again
- [B105](b105-old-server-admitted.md): a 0.3 server was present for a moment after `steward admit`
- [B108](b108-guard-keeps-blocks.md): a holder that was made a guard kept all its blocks
- [B109](b109-stale-roster-frees-disk.md): a new holder deleted the store that had just been made
- [B110](b110-fingerprint.md): the fingerprint changed while a new steward was down
- [B111](b111-first-circuits.md): a courier can tell when a steady client started (open, and much shorter)
- [B112](b112-card-ticket.md): the upgrade lost a paid, unfinished publish from a card or share
- [B113](b113-stop-behind-dead-share.md): `client stop` waited, online, behind a fetch to a dead share
- [B114](b114-folder-moved-aside.md): a folder's fetch that was killed as it was named failed at every repeat
- [B115](b115-attachment-taken-for-key.md): `check` found damaged keys in a mail's attachment
- [B116](b116-account-taken-for-count.md): numbers under "Account" or "Keywords" were unlisted in a checked file
- [B117](b117-hidden-cell.md): a hidden cell put figures under the wrong heading
- [B118](b118-nested-homes.md): a user's name in a path was unlisted in a checked file
- [B119](b119-transcripts.md): a Markdown transcript lost or moved one-word answers
- [B120](b120-choice-codes.md): a PDF's drop-down was listed by its code
- [B121](b121-inline-styles.md): inline styles were dropped with no notice
- [B122](b122-more-times.md): some times and a mail program were unlisted in checked files
- [B123](b123-shown-text-hidden.md): visible text was left out as hidden
- [B124](b124-mailbox-noise.md): Exchange's routine headers crowded other text out of a large mailbox
- [B125](b125-clipped-numbers.md): on a narrow screen, paragraph 1234 read 234
- [B126](b126-cut-notice.md): a whole motion photo was called cut, and a cut GIF or WebP was not
- [B127](b127-restored-steward-never-signed.md): a restored steward never signed what was drawn while it was down
- [B128, B132 and B154](b128-restores-stopped-all-draws.md): restores stopped all draws, or lost counts
- [B129 and B130](b129-stops-and-lost-stewards.md): a lost steward undid a stop, or made one
- [B131](b131-readmitted-on-0-4.md): `second` offers a revocation that 0.4 had overruled
- [B133](b133-change-not-withdrawn.md): a waiting change could not be withdrawn
- [B138](b138-bare-attributes.md): in Markdown, `<td nowrap>` was taken for prose
- [B139](b139-third-approval.md): a third steward's approval failed
- [B140](b140-guards-erased-saved-blocks.md): holders that were made guards erased saved files
- [B141](b141-moves-in-a-mixed-fleet.md): blocks went to and fro between new holders and those on 0.4
- [B142](b142-mostly-full-house.md): with most of a house full, publishes paid and then failed
- [B143](b143-no-header-and-no-table.md): a store with a bad header did not open after a killed growth
- [B150](b150-late-closing.md): a cancelled `feed close --after` overruled a later, confirmed closing
- [B151](b151-full-disk-deletes-story.md): a full disk still deleted a kept story
- [B152](b152-older-story-erases-newer.md): a kept story gave way to an older one
- [B153](b153-force-over-unreadable-file.md): `--force` failed over a file that its owner may not read
- [B155](b155-return-ends-publish.md): a steward's return ended a running publish
- [B156](b156-window-fetched-backwards.md): a fetch on `desk` arrived backwards
- [B158](b158-guard-changes-without-end.md): a client that a full network shut out changed guard every five seconds
- [B159 and B160](b159-one-circuit-cannot-publish.md): a reporter with one circuit cannot publish, and many fetches hold up a small one
- [B161](b161-stale-proofs.md): a guard erased saved files on proofs from revoked holders
- [B162 and B130](b162-signed-stops.md): stops are signed, and a majority records them
- [B162 to B164](b162-stops-and-withdrawals.md): a stop that is undone, a withdrawal that is not, and a false reason
- [B163](b163-withdrawn-change.md): a withdrawn change took effect through `second`
- [B164](b164-retire-on-a-guard.md): `server retire` on a draining guard said that nobody takes its blocks
- [B165](b165-mixed-case-key.md): `check` skipped a key in mixed case, and exited 0
- [B166](b166-definition-breaks-links.md): one link definition with a bare name broke the links below it
- [B166](b166-reference-links.md): a link definition with a bare name breaks those below it (open)
- [B175](b175-busy-taken-for-lost.md): a busy holder's last copy was taken for lost
- [B176](b176-unread-slots-at-a-start.md): read errors at a start could free intact slots
- [B180](b180-draw-repeated.md): a draw that outlasted its circuit was repeated word for word
- [B190](b190-longest-proposal.md): a post with 24 copies could not be announced from `pocket`
- [B195](b195-locked-start-erases-story.md): a restart erased a newer kept story for an older one
- [B196](b196-new-passphrase-erases-stories.md): changing the passphrase erased the stories past 128 MiB
- [B197](b197-new-after-locked-follow.md): `stories --new` omitted entries of a feed that was followed before the passphrase
- [B198](b198-home-through-another-folder.md): a client started with `--home ../home` ended when the folder it came from was removed
- [B199](b199-silent-stop-loses-stories.md): `client stop` exited 0 although the stories were not kept
- [B200](b200-pdf-waits-for-another.md): a PDF that had arrived waited for another tab's page
- [B201](b201-replaced-correction-stands.md): `stories` showed a replaced correction as standing
- [B202](b202-stop-by-another-user.md): `client stop` told a user who could not enter the home that no client runs
- [B203](b203-start-in-moved-home.md): a start in a home that had just been moved left no client
- [B204](b204-address-with-damaged-prefix.md): `follow` passed over a listed address whose prefix was damaged
- [B205](b205-downloads-freeze-page.md): six downloads in the browser froze the page
- [B206](b206-new-front-page-erases-stories.md): a new front page erased the last one's kept stories
- [B207](b207-check-skips-keys.md): `check` still skipped keys, and exited 0
- [B208](b208-restored-home-stays-open.md): a home that came back with open modes stayed open
- [B209](b209-large-publishes-fail.md): two publishes of 20 GiB failed instead of waiting for each other
- [B210](b210-two-outages.md): two outages in a row erased a confirmed post
- [B211](b211-holders-made-guards.md): holders that were made guards took feeds and spent tokens with them
- [B212](b212-proofs-before-a-reset.md): a guard erased saved files on proofs from holders that had been reset
- [B213](b213-suspended-growth.md): a suspended `server resize` overwrote the store when it resumed
- [B214](b214-holder-that-dials-few.md): a holder that could dial only some peers kept the only copies
- [B215](b215-retire-after-read-errors.md): `server retire` said that it had nothing more to give after passing read errors
- [B216](b216-cut-after-a-failed-flush.md): a shrunk store did not open if its header's flush had failed
- [B217](b217-deaf-server.md): a server that knew no present steward stayed present and empty
- [B218](b218-move-undone.md): the stewards undid a finished move
- [B219](b219-list-spreads-stop.md): one steward's stop became final through its list of passes
- [B220](b220-correction-escapes-title.md): the page's Correct filled in the escaped title
- [B221](b221-upgrade-fills-the-reserve.md): an upgrade from 0.2 filled the holders' repair reserve
- [B222](b222-unreachable-steward.md): a steward that nobody could reach passed its own `status`
- [B223](b223-retiring-uses-up-the-cap.md): retiring servers used up capped repair
- [B230](b230-remains-close-the-reserve.md): guards with remains closed the repair reserve of a full network
- [B231](b231-retire-on-a-guard-never-ends.md): `server retire` on a guard with remains never ended if one holder was full
- [B232](b232-small-fetches-starve-a-larger.md): a stream of small fetches starved a larger one
- [B233](b233-a-pipe-pays-again.md): an error said that a pipe's upload is not paid for again
- [B234](b234-full-old-disk.md): a full holder with an old disk told nobody of its loss
- [B235](b235-no-alarm-for-notices.md): no alarm when `notices` or `spent` could not be used
- [B235](b235-witness-that-cannot-write.md): among two operators, a holder that cannot write stops tokens (open)
- [B236](b236-draw-under-restarts.md): restarts of middles during a first draw make the tokens stand out
- [B240](b240-admitted-address-forgotten.md): an address that was admitted before the move was forgotten
- [B241](b241-wanted-change-refused.md): a volunteer's present request was refused as withdrawn
- [B242 and B243](b242-restore-burns-a-raise.md): a restore cost the only home part of a raise
- [B244](b244-front-page-lost-to-a-proposal.md): two stewards named a new front page, and there was none
- [B245](b245-lone-stop-through-two.md): one steward's stop becomes final while there are two stewards
- [B246](b246-admit-keeps-address.md): `steward admit` cannot change the address of a server that answers at both
- [B250](b250-retired-holders-stop-feeds.md): retired holders count as lost, and at half they stop feeds
- [B251](b251-replacements-erase-a-post.md): newcomers stood in for the holders that had a post
- [B252](b252-former-holders-among-many-guards.md): former holders were overlooked among many guards
- [B253](b253-growth-with-absentees.md): growth stops posts if more newcomers are off than there were holders
- [B255](b255-two-outages-respend-tokens.md): two outages in a row let tokens pay twice
- [B256](b256-demo-refuses-itself.md): the demo refused to publish the program
- [B257](b257-long-history-hides-a-secret.md): a pass was published inside an archive with a long history
- [B258](b258-tokens-in-a-solid-archive.md): saved tokens were published inside a 7z, a cpio archive or a piped zip
- [B259](b259-closed-terminal.md): closing the terminal of a waiting `client start` left the client running
- [B260](b260-dropped-pledges-return.md): a failed closing came back at a restart and erased later posts
- [B261](b261-two-halves.md): two halves of the keepers each handed over
- [B262](b262-upgraded-disks-outvoted.md): newcomers outvoted the holders after an upgrade
- [B263](b263-upgrade-in-batches.md): an upgrade in two batches stopped every feed
- [B264](b264-late-newcomers.md): newcomers that were switched on late could never catch up
- [B265](b265-half-retire-one-down.md): feeds wait when half of the holders retire at once and another is down
- [B266](b266-first-feed-waits.md): after an upgrade, the first feed waits for three dead founders
- [B270](b270-backup-after-a-new-steward.md): a backup of a home lost its allowance after a change of steward
- [B271](b271-lowered-pass.md): lowering a pass, and then a change of steward, destroyed its tokens
- [B272](b272-approval-outlives-restore.md): a restored steward kept its approval of a withdrawn change
- [B273](b273-export-warns-falsely.md): `steward export` said that nobody could publish
- [B274](b274-short-outage-at-renewal.md): three days without stewards cost reporters the next period's draw
- [B275](b275-false-count.md): one steward's false count let a restored one sign any number of tokens
- [B280](b280-lone-courier-redraws.md): a lone courier could choose its partner by ending its circuit
- [B290](b290-scrub-reads-the-cache.md): the scrub read the system's cache
- [B291](b291-drain-ends-at-a-disk-error.md): a guard's drain ended at its first disk error
- [B292 and B293](b292-unknown-slots-and-seeding.md): two wrong messages
- [B294](b294-capacity-empties-spent.md): a change of capacity emptied `spent`
- [B295](b295-guard-without-capacity.md): a former holder with no `capacity` never saved its roster
- [B296](b296-restart-forgets-lost-blocks.md): a restart forgot the search for blocks with no copy
- [B297](b297-retiring-copy-taken-for-lost.md): a retiring server's last copy is taken for lost
- [B300](b300-check-crashes-in-a-release.md): the check for details crashed on nearly every file
- [B301](b301-full-disk-keeps-spent-tokens.md): after a full disk, a home proved which file it had published
- [B302](b302-interrupted-start.md): an interrupted `client start` left the client online
- [B303](b303-silent-program-outlives-publish.md): a silent `--exec` program outlived its failed publish
- [B304](b304-offline-post-waits.md): a post through a client that was started offline waited 60 s
- [B305](b305-search-gives-up-unsaid.md): a pass was published when the search for secrets gave up
- [B306](b306-redirected-file-changes.md): `publish - <FILE` gave a key for a file that changed meanwhile
- [B307](b307-editors-and-times-unlisted.md): who changed a slide was unlisted in a "checked" file
- [B308](b308-sound-case-fails-now-and-then.md): a browser case failed now and then in Firefox
- [B310](b310-new-stripe-shown-to-feed-circuit.md): a slow publish could show its new stripe to a circuit that serves feeds
- [B311](b311-short-grace-periods.md): at a short grace period, a guard with an acceptor gains evidence of a poster (open)
- [B312](b312-files-pass-capacity.md): `notices` and `spent` passed `capacity`
- [B313, B314](b313-search-refuses-sound-archives.md): the search for secrets refused sound bzip2 files
- [B315](b315-departed-partners.md): a reporter with one circuit kept partners that had left
- [B320](b320-missed-draw-of-a-lowered-pass.md): a steward that missed a draw refused it once the pass was lowered
- [B321](b321-backup-after-an-added-steward.md): a backup of a home lost its allowance after a steward was added
- [B322](b322-approval-takes-back-a-revocation.md): clearing an `IN FORCE` line took back the steward's revocation
- [B323](b323-old-steward-seconds-a-proposal.md): a steward on 0.4 seconded a proposal to revoke as an admission
- [B324](b324-removal-carries-out-a-proposal.md): removing a steward carried out one steward's revocation
- [B325](b325-racing-homes-split-the-signatures.md): two homes that drew at the same moment left tokens standing out
- [B326](b326-withdrawn-while-its-approver-is-down.md): a change that was withdrawn while its approver was down can come into force
- [B330](b330-rotten-remains-end-a-retirement.md): a retirement ended early if unsaved copies had rotted
- [B331](b331-cut-off-steward-revokes.md): a steward whose own line was down revoked a retired holder that was running
- [B332](b332-remains-sent-to-old-holders.md): remains were sent to holders of version 0.4 without end
- [B333 and B334](b333-guard-with-a-failing-disk.md): a draining guard hid that its disk was failing
- [B335](b335-vote-outlives-a-retirement.md): a steward's vote to revoke a retired holder outlives the retirement
- [B340 to B342](b340-hand-overs-beside-old-holders.md): hand-overs of feeds beside version 0.4
- [B343](b343-sound-disk-blamed.md): a holder that was briefly a guard blamed its disk
- [B344](b344-histories-fill-a-small-file.md): a small holder never signed again after many changes of seats
- [B345](b345-one-keeper-ignored.md): the one keeper that knew of a hand-over was taken for a liar
- [B346](b346-keeper-in-two-hand-overs.md): one keeper took part in two hand-overs (partly fixed)
- [B347](b347-notice-left-with-one-operator.md): a notice that was left with one operator was never copied
- [B348](b348-small-holders-forget-feeds.md): small holders forget feeds once the large ones have retired (open)
- [B355](b355-two-of-five-revoke.md): two of five stewards put a server out
- [B356](b356-operator-in-two-houses.md): one operator had a guard and a courier
- [B357](b357-stopped-pass-and-restores.md): after an upgrade from 0.4, restores end a stopped pass's tokens (open)
- [B358](b358-removal-carries-out-a-stop.md): removing a steward gives effect to one steward's stop (open)
- [B365](b365-stripes-left-with-one-operator.md): stripes that were left with one operator were never repaired
- [B375](b375-wrong-page-of-a-pdf.md): the page showed the wrong page of a PDF
- [B376](b376-tick-named-parent.md): a ticked box whose value is "Parent" was drawn empty
- [B377](b377-publish-costs-more-than-said.md): a publish paid more than its summary had said
- [B378](b378-times-and-owners-unlisted.md): times and owners were unlisted in "checked" files
- [B379](b379-shelf-12-is-no-key.md): `check` counted the label "shelf 12" as a damaged key
- [B380](b380-upgraded-home-records-visits.md): a home from 0.4 became steady, and still recorded its visits
- [B381](b381-new-misses-an-entry.md): `stories --new` left out entries that were posted after the follow
- [B382](b382-damaged-key-replaced.md): a quoted older key was used in place of a damaged one
- [B383](b383-tall-cells-and-quoted-titles.md): an article's tall cell was cut, and a quoted heading became its title
- [B384, B385](b384-hidden-layer-drawn.md): a PDF's page was drawn wrongly, with no notice
- [B386](b386-pass-in-a-title.md): a pass in a post's title was posted for good
- [B387](b387-key-file-in-the-folder.md): a repeated `publish . >key.txt` pays in full again (open)
- [B390](b390-look-up-shown-to-feed-circuit.md): a slow publish showed its tokens to a circuit that serves feeds
- [B400](b400-no-free-page.md): growth left a small holder's `spent` with no free page, for good
- [B401](b401-witnesses-retire-together.md): holders that retire together take the spent tokens with them (open)
- [B402](b402-most-holders-retire.md): when most holders retire at once, `retire` waits without end
- [B410](b410-numbers-taken-for-lzma.md): plain numbers were taken for `.lzma`
- [B411](b411-late-damage-in-a-7z.md): a 7z that is damaged past 256 MiB of output is refused
- [B412, B413, B416](b412-three-small-slips.md): a title's last space, raw paths, and a closing after too many entries
- [B414](b414-tab-in-a-passphrase.md): a tab in a passphrase is dropped at the terminal and kept in a pipe
- [B415](b415-secrets-in-git-and-data-addresses.md): a secret is not found in an object of Git or a `data:` address
- [B430, B431](b430-expressions-and-exhibits.md): a PDF's visible note was hidden, and an exhibit's heading became the title
- [B432, B433, B434](b432-costs-of-three-fixes.md): what the fixes for B383, B382 and B379 cost (B432 and B433 are open)
- [B382, B433](b433-rival-keys.md): telling a second key's remains from a copy of the first
- [B435](b435-interrupted-up.md): an interrupted `testnet up` left its nodes running
- [B440](b440-outvoted-steward-does-not-watch.md): a dead holder was never dropped while one steward was down
- [B441](b441-seconding-over-an-unordered-vote.md): three of five stewards revoked a server, and it stayed in
- [B442](b442-change-asked-for-again.md): a change that was asked for again is refused as withdrawn (open)
- [B443](b443-losers-batch-takes-the-room.md): a returning steward signed the batch of a home that had lost a race
- [B444](b444-racing-homes-lose-a-raise.md): homes that draw at once while a steward is down can lose a raise (open)
- [B450](b450-browser-click-misses.md): a browser case clicked beside its button
- [B451](b451-two-bad-couriers-stop-a-publish.md): a lying and a dawdling courier stopped a publish
- [B452](b452-pocket-and-a-guard-that-cannot-dial.md): on `pocket`, guards that cannot dial out cost a fetch over a minute
- [B460](b460-posts-stall-in-mid-upgrade.md): posts stall during an upgrade when the holders change (open)
- [B461](b461-notice-left-by-0-4.md): a notice that 0.4 left with one operator is not copied after the upgrade (open)
- [B462](b462-one-courier-left.md): with one courier left, writes failed as "busy"
- [B500, B501](b500-read-backs-reach-the-device.md): read-backs read the system's cache
- [B502, B377, B387](b502-changed-source.md): a publish paid for nothing, or twice
- [B504, B505, B509, B513](b504-keys-waits-and-mappings.md): keys left in a home, waits, and a parser's memory
- [B506, B375, B385, B430](b506-what-a-pdf-cannot-be-sure-of.md): forms, page trees, numbers and layers in a PDF
- [B507, B432](b507-the-browser-lays-out-articles.md): the browser lays out an article
- [B510, B511](b511-proxy-and-quota.md): two settings that were misread in silence
- [B514](b514-seed-on-slow-servers.md): `steward seed` failed on slow servers, with a wrong cause
- [B530](b530-ids-and-remnants.md): ids pass for remains of a key, and some remains for ids
- [B534](b534-hidden-edit.md): an edit that kept size and time was noticed only at the end
- [B550](b550-repeat-moves-confirmed-entry.md): a repeat moved a confirmed entry
- [B551](b551-invented-blocks-take-the-reserve.md): one operator's invented blocks take the repair reserve (fixed in part)
- [B570](b570-a-stop-can-lapse.md): a stop could lapse
- [B571](b571-withdrawn-vote-replaces-a-decision.md): a vote that was taken back could replace a decision
- [B572](b572-old-ledger-signs-twice.md): an older copy of a ledger signed a slot again
- [B573](b573-stop-lost-in-the-upgrade.md): a steward that was lost before the upgrade took its stops along
- [B591 and B823](b591-old-proofs.md): old proofs, and a store that has grown
- [B605](b605-first-tails-on-quiet-links.md): on a quiet link a courier can guess a client's first tail (open)
- [A visit counts time asleep, and the bytes of dropped connections (B610, B702)](b610-b702-a-visits-clock-and-budget.md): 
- [B620](b620-wrong-clock.md): a wrong clock left feeds unconfirmed
- [B680, B683 to B685, B1800, B1804](b680-aimed-raids.md): aimed raids (B684 and part of B683 are open)
- [B704, B705](b704-late-index-and-shared-tails.md): a late index, and a tail with a feed and a key
- [B712](b712-private-window-draws-guards.md): a private window draws new guards at each load (no fix)
- [B721](b721-copy-of-a-save.md): a killed Chromium leaves a copy of a save (fixed up to 128 MiB)
- [B743](b743-pocket-through-raids.md): through raids, 50 KB on `pocket` took a median of over 5 s
- [B771](b771-too-many-seals.md): too many seals at once, and none ended
- [B781](b781-old-key-goes-unasked.md): `--yes` published an earlier edition's key
- [B782](b782-deleted-word-in-doc.md): a deleted word in a .doc runs into its replacement
- [B784](b784-renamed-folder-shifts-numbers.md): a renamed folder pays for most of the index, if files also come or go
- [B3660](b3660-grown-window.md): TCP's window hinted at which holders a courier had read from (fixed in part)
- [B790](b790-lending-ignores-processor-time.md): servers lend more to visits than their processors carry (open)
- [B800](b800-lost-packets-mark-a-visit.md): lost packets mark a visit for its guard and courier
- [B820 to B826](b820-hints-and-bills.md): a review of hints, monthly limits, editions and search
- [B825](b825-a-start-after-lost-middles.md): a start just after half of the middles are lost took a minute
- [B840](b840-full-while-retiring.md): a network with room was called full while many holders retired
- [B843](b843-a-pause-dials-other-guards.md): a pause of its line shows a visitor to two more guards (open)
- [B860](b860-a-starved-guard.md): a starved guard seemed to send busy clients less (not found)
- [B880](b880-a-starved-guard-lowers-the-step.md): on an overloaded machine, visits ran slowly from their start
- [B890](b890-stalled-broadcast.md): titles are minutes late while the broadcast stalls (open)
- [B891](b891-firefox-while-servers-fail.md): a fetch in Firefox failed, and one took 70 s (open)
- [B920](b920-rarer-escapes.md): search misses words beside rarer escapes, or split by tags in JSON
- [B922](b922-tab-check-waited-for-nothing.md): the tab's check waited for nothing, and its Caddy listened everywhere
- [B1000](b1000-read-errors.md): a passing spell of read errors hid a full holder's blocks until it restarted
- [B1001](b1001-slow-disks.md): two disks that wrote slowly held repair past 30 minutes
- [B1002](b1002-largest-tenth.md): where disks differed much, losing the largest tenth destroyed files
- [B1003](b1003-two-large-operators.md): beside two large operators, one retirement failed publishes and never ended
- [B1004](b1004-one-bad-route.md): with no route between two holders, the same blocks were sent without end
- [B1020](b1020-repeat-undoes-correction.md): repeating a correction undid the later one
- [B1021](b1021-three-middles-take-a-visit.md): three dead middles took a whole visit
- [B1022](b1022-small-stories-starve-larger.md): small stories starved a larger one
- [B1023](b1023-judge-passed-broken-promises.md): the judge passed records that break a promise
- [B1040](b1040-short-start-ends-new.md): stories that no list had shown were never New
- [B1041](b1041-warning-ends-while-cut-off.md): a cut-off follower stopped saying `unconfirmed`
- [B1042](b1042-same-post-from-two-homes.md): the same post from two homes moved a confirmed entry
- [B1043](b1043-repeat-hides-branch.md): after a fork, a repeat hid the other branch
- [B1044](b1044-repeat-during-outage.md): a repeat was posted again while a page was out of reach
- [B1045](b1045-correction-of-shared-number.md): a correction marked both entries with its number
- [B1046](b1046-repeat-after-fork.md): a repeat undid a correction if its number was shared
- [B1047](b1047-earlier-correction-wins.md): after a fork, an earlier correction replaced a later one
- [B1048](b1048-page-joins-stories.md): the page folded two stories into one
- [B1049](b1049-gap-shows-as-up-to-date.md): a follower that could not read a page showed no sign of it
- [B1050](b1050-closing-hides-entries.md): a closing stood by an unlisted entry, or dropped a confirmed one
- [B1060](b1060-upgrade-undoes-decisions.md): the upgrade from 0.5 undid a revocation and a retirement
- [B1061](b1061-unfinished-change-freezes-stewards.md): an unfinished change of stewards ended all decisions
- [B1062](b1062-replacement-doubles-allowance.md): replacing a steward gave out an allowance twice
- [B1063](b1063-old-tokens-spoilt-by-a-change.md): tokens from 0.5 were spoilt by a change of stewards
- [B1064](b1064-old-tokens-stand-out.md): every token from 0.5 stood out after the upgrade
- [B1065](b1065-withdrawn-after-upgrade.md): a change that was withdrawn after the upgrade took effect
- [B1066](b1066-full-disk-loses-queue.md): a first start with a full disk lost a steward's queue
- [B1067](b1067-status-passes-a-full-steward.md): `steward status` passed while a steward's disk was full
- [B1080, B1131, B1180, B1181 (also B1130, B1160)](b1080-exact-attachments.md): attachments were saved with other bytes
- [B1081, B1182, B1187, and the mail in B1191, B1084 and B920](b1081-words-in-mail.md): words were missed or hidden
- [B1082](b1082-sheets-comments-and-dates.md): search misses a sheet's dates, comments and boxes (also B1140, and the office files of B1191)
- [B1083](b1083-files-inside-documents.md): files inside a PDF or a Word file are neither searched nor counted
- [B1084](b1084-japanese.md): search misses Japanese in ISO-2022-JP, or with readings
- [B1085, B1086, B1220](b1085-crashes.md): a link or a folder ended the reader's client
- [B1087](b1087-exclude-bytes.md): `--exclude` missed letters outside ASCII, and was ignored for a zip
- [B1088](b1088-edition-pays-for-all.md): an edition pays for the whole folder again
- [B1089, B1161](b1089-cut-zips.md): a cut zip opened as a zip inside it
- [B1090](b1090-file-taken-for-folder.md): a zip's file was saved as an empty folder
- [B1092](b1092-one-ticket-for-all-selections.md): another selection of a folder erased its paid work or its key
- [B1093](b1093-restored-home-on-a-slow-lane.md): a restored home got no tokens on `reader`
- [B1095](b1095-link-paths.md): commands dropped a link's path
- [B1096](b1096-failed-list-ends-new.md): a list that could not be written ended New
- [B1110](b1110-start-stays-direct.md): `client start --bridges` succeeded while the client stayed directly connected
- [B1111](b1111-only-eight-bridges-are-tried.md): only eight guards' bridges are tried
- [B1112](b1112-a-silent-bridge-is-not-named.md): a bridge whose packets are dropped is never named
- [B1113](b1113-a-long-line-dials-many-guards.md): a long line shows a visitor to four to seven guards
- [B1115, B1163](b1115-dead-ipv4-route.md): NAT64 was never tried beside a dead IPv4 route
- [B1116](b1116-waking-changes-the-guard.md): waking before the Wi-Fi, or a new address, changes the guard
- [B1117, B1114](b1117-pocket-on-a-narrow-line.md): `pocket` cannot open its links on a narrow line
- [B1118](b1118-wrong-clock-stops-bridges.md): with a wrong clock, no bridge behind HTTPS worked
- [B1132](b1132-erase-undone.md): a second tab undid "Erase that"
- [B1133](b1133-older-tab-writes-back.md): an older tab brought back replaced bridges
- [B1141](b1141-cells-lose-format-and-address.md): cells lose their format and address
- [B1142](b1142-figure-under-wrong-heading.md): a table puts a figure under the wrong heading
- [B1143](b1143-footnotes-pass-for-text.md): footnotes pass for text, and 10⁶ reads 106
- [B1146](b1146-stale-correction.md): a correction from a second tab undid another
- [B1147](b1147-mark-all-as-read.md): stories were New again after "Mark all as read"
- [B1148](b1148-draft-and-summary-lost.md): a draft or a summary was lost in silence
- [B1149](b1149-no-file-of-that-name.md): looking for a name says "0 files"
- [B1150](b1150-test-under-nohup.md): a test failed under `nohup`
- [B1162](b1162-nginx-error-page.md): nginx logged a bridge's readers
- [B1165](b1165-what-libraries-skip.md): search misses a lost page, XFA and CDATA
- [B1166, B921](b1166-a-visit-clogs-itself.md): a `pocket` visit clogs itself with handshakes
- [B1167, B921](b1167-a-fast-clock-dials-other-guards.md): a wrong clock shows a visitor to more guards
- [B1168](b1168-no-proxy-star.md): `NO_PROXY=*` turned off the check for a proxy
- [B1169, B813, B712](b1169-browser-forgets-bridges.md): a browser that lost or could not store its bridges connected directly
- [B1183](b1183-sheet-shows-other-values.md): a sheet shows other values than it has (also B1164)
- [B1184](b1184-words-in-pdfs.md): search misses words that a PDF plainly shows
- [B1185](b1185-stamped-scan.md): a stamped scan counts as fully indexed
- [B1186](b1186-odt-opens-with-deleted-text.md): an .odt shows deleted text as its opening words (also B1145)
- [B1188, B1094, B1091](b1188-mailboxes.md): large mailboxes did not open, or were fetched for each message
- [B1189](b1189-numbers-as-shown.md): search misses numbers as a sheet shows them
- [B1190](b1190-tsv-split-at-commas.md): a .tsv is split at its commas
- [B1200](b1200-cut-before-the-search.md): a read that was cut while it waited for its three holders started no search
- [B1201](b1201-pocket-before-every-guard-was-tried.md): a reader fell to `pocket` though two guards had not been tried
- [B1223](b1223-odd-attachments.md): words in and about odd attachments were missed in silence
- [B1240](b1240-failed-forget.md): after a failed `keep --forget`, nothing was saved any more
- [B1241](b1241-repeat-from-another-home.md): a failed post that is repeated from another home could share its number
- [B1242](b1242-repeats-spoil-a-feed.md): repeats could spoil a feed for good
- [B1244](b1244-stories-wait-after-a-start.md): a kept feed's stories wait up to ten minutes after a start (no fix)
- [B1260](b1260-ppt-table-with-merged-cells.md): a .ppt's table with merged cells shows as a list
- [B1280](b1280-row-goes-back-after-a-kill.md): a steward that was killed showed an older roster
- [B1281](b1281-backup-after-a-change-of-stewards.md): a restored home lost its allowance after a change of stewards
- [B1282](b1282-two-of-four.md): two stewards cannot go on if the third is lost with a fourth that they agreed on (open)
- [B1283](b1283-handed-over-table-is-lost.md): the table that a change hands over could be lost with one steward
- [B1284](b1284-token-pays-while-keepers-are-away.md): a token paid again while all who keep it were away
- [B1320](b1320-growth-starves-repair.md): after a large growth, real losses waited behind blocks that only had to move
- [B1321](b1321-read-only-retirement.md): a retirement from a read-only disk counted down 64 blocks every few minutes
- [B1322](b1322-asked-ahead-forgotten.md): `server apply` said "approved" of a move that it no longer asked for
- [B1323](b1323-init-refuses-own-store.md): `init` advised deleting a server's own intact store
- [B1340, B1344](b1340-site-zips.md): the site's zip swapped names, and a save from a zip started over
- [B1341](b1341-thawed-tab.md): a thawed tab connected directly after bridges were set in another
- [B1342](b1342-firefox-delays-redials.md): firefox delays redials (open)
- [B1343](b1343-erase-leaves-line.md): "Erase that" left a bridge's line on the disk
- [B1345](b1345-false-index.md): a forged index gave false hits, and a search that did not end
- [B1346](b1346-answer-from-wifi.md): an answer given on Wi-Fi also counted on a cellular line
- [B1400](b1400-way-in-three-files.md): a kill between two writes left a home that connects directly
- [B1401](b1401-whole-load-is-late.md): a load whose parcels are refused goes up 5 s late (open)
- [B1420](b1420-slow-start-passes-for-a-slow-line.md): a long line passes for a slow one (VIS1)
- [B1440](b1440-feed-buys-room-again.md): a feed bought the same room again
- [B1441](b1441-title-in-an-error.md): an error held another entry's title
- [B1500](b1500-erase-hangs.md): "Erase that" hung beside a frozen tab
- [B1501](b1501-route-guess-was-final.md): a working line "had no route"
- [B1502, B1505, B1506](b1502-more-ways-to-a-direct-tab.md): three more ways to a direct connection in a browser
- [B1503](b1503-exclusion-in-unlisted-archive.md): `--exclude` still let a member of an archive out
- [B1504](b1504-git-bundle.md): a pass or key in a Git bundle was published
- [B1507](b1507-nginx-own-404.md): nginx answers a bridge's path with its built-in page (a limit)
- [B1520](b1520-month-shown-as-minute.md): a date shows its minute as its month
- [B1521](b1521-base64-lost-characters.md): base 64 that lost characters is saved as garbage
- [B1522](b1522-hyphen-at-page-end.md): a word hyphenated at a page's end is missed
- [B1523](b1523-raised-by-amount.md): digits raised by a set amount show flat
- [B1524](b1524-css-in-mail.md): styles in HTML are ignored
- [B1525](b1525-red-debt-shown-positive.md): a red debt shows as positive
- [B1526](b1526-general-after-words.md): a number vanishes after a format's words
- [B1527](b1527-struck-cells.md): struck text in cells has no mark
- [B1528](b1528-stray-quote-swallows-rows.md): a stray quote swallows rows
- [B1529](b1529-hidden-by-condition.md): text hidden by a condition shows as ordinary
- [B1540](b1540-one-label-for-two-entries.md): two entries had one label
- [B1541](b1541-closing-of-an-empty-feed.md): a closing of an empty feed disowned its first post
- [B1542](b1542-page-hid-a-first-version.md): the page hid a story's first version
- [B1543](b1543-advice-withdrew-another-story.md): an error's advice withdrew another story
- [B1544](b1544-stored-repeat-overtook-a-correction.md): a stored repeat overtook a later correction
- [B1560](b1560-withdrawal-strands-a-pledge.md): a withdrawal stranded another steward's pledge
- [B1561, B1564](b1561-backup-after-lowering.md): a backup got nothing back once its pass was lowered or stopped
- [B1562](b1562-former-steward-is-no-help.md): a former steward that was restarted was no help
- [B1563](b1563-stuck-replace-stays-stuck.md): a stuck replacement stays stuck (open, and no fix is possible)
- [B1580](b1580-dead-servers-lift-the-bound.md): dead servers lifted the bound on ring points
- [B1581](b1581-finished-request-revived.md): a finished move or shrink came back to life
- [B1582](b1582-closed-holders-had-room.md): beside retiring holders, a publish paid and then heard "full"
- [B1583](b1583-busy-while-large-holders-retire.md): busy while large holders retired, and B2000
- [B1601, B1443](b1601-return-to-a-stalling-guard.md): a visitor went back to a guard that stalls or crawls
- [B1602](b1602-judge-weaker-in-two-places.md): judge weaker in two places
- [B1700](b1700-retired-holders-lift-the-bound.md): retired holders that still ran lifted the ring's bound
- [B1701](b1701-last-copies-refused-beside-room.md): last copies were refused beside ample room
- [B1702](b1702-crash-loops.md): a holder that crashed again and again was never dropped
- [B1703](b1703-full-after-large-holders-die.md): "full" after large holders die (open)
- [B1720, B1724](b1720-invented-quotations.md): search quoted what a document does not say
- [B1721, B1722](b1721-phrases-over-line-ends.md): phrases in a PDF were missed at hyphens and margins
- [B1723](b1723-amount-joined-to-currency.md): an amount and its currency became one word
- [B1725](b1725-conditional-number-format.md): a conditional format's euros showed as dollars
- [B1726](b1726-fraction-of-a-second.md): a time showed a minute short
- [B1728](b1728-numbers-of-notes.md): footnote 41 showed as footnote 1
- [B1729](b1729-fields-and-charts-left-out.md): a form's entries and a slide's chart were left out in silence
- [B1730, B1731](b1730-excluded-names-in-code-pages.md): more ways past `--exclude`
- [B1732](b1732-no-match-in-a-pdf.md): "Find in this PDF" said a bare "No match."
- [B1733](b1733-statement-split-at-decimal-commas.md): a bank statement was split at its decimal commas
- [B1727, B1734](b1734-letters-drawn-twice.md): letters that are drawn twice hid their words
- [B1750](b1750-a-starved-client-shows-demand.md): a starved client sends less when it is busy (much smaller, still open)
- [B1751](b1751-a-starved-clients-timing.md): a starved client's batches leave later when it is busy (open)
- [B1752](b1752-a-starved-tab.md): a starved tab's timing shows when it is busy (open)
- [B1802](b1802-unread-pages-count-as-free.md): a page of `notices` or `spent` that could not be read at a start was lost
- [B1803](b1803-records-file-needs-a-restart.md): a `notices` or `spent` that could not be opened at a start needed a restart
- [B1805](b1805-overload-test-fails.md): an ignored test of overload failed
- [B1820](b1820-kills-lose-unread-bytes.md): a kill loses the count of unread bytes (fixed in part)
- [B1840](b1840-post-fails-behind-copies.md): a post failed because another machine had posted with copies
- [B1841](b1841-correction-with-a-lower-number.md): a repeat called a corrected entry current
- [B1842](b1842-two-stored-forms.md): a correction missed its entry if 0.6 had stored that in two forms
- [B1843](b1843-first-home-moves-a-repeated-entry.md): the home of a failed post moves it, although another home has had it confirmed
- [B1844](b1844-short-of-room-after-an-outage.md): a post failed as "short of room" on a nearly empty network
- [B1845](b1845-half-of-the-holders.md): posts stop while half of the holders are silent (no fix)
- [B1846](b1846-rival-closing.md): a thief's rival closing disowns every entry (no fix)
- [B1847](b1847-no-such-entry.md): a correction was told that a confirmed entry does not exist
- [B1860](b1860-old-ledgers-taken-for-level.md): ledgers from 0.6 were taken to know what former stewards had issued
- [B1861](b1861-first-period-has-no-seed.md): a backup from a home's first period lost what a raise drew
- [B1862](b1862-one-empty-keeper-reopens-a-group.md): one new or empty keeper let a token pay again
- [B1863](b1863-withdrawal-comes-too-late.md): a withdrawal succeeds, and the change wins all the same
- [B1880](b1880-a-crawling-guard-is-kept.md): a client never left a guard that skips ticks
- [B1881](b1881-a-dial-at-the-end-of-a-pause.md): a pause of the line could change a visitor's guard
- [B1882](b1882-changes-of-guard-shorten-a-visit.md): changes of guard ended a `pocket` visit early, and the check of P6 failed
- [B1910](b1910-no-break-space.md): a size with a no-break space was "not a size"
- [B1920](b1920-uncomputed-sum-shown-as-zero.md): a sum that was never computed showed as 0
- [B1940 to B1942](b1940-exclusions-again.md): the fixes to `--exclude` still let files out
- [B1943 to B1945](b1943-guessed-joins.md): guesses at the order of lines passed for quotations
- [B1946](b1946-own-short-form.md): a key's own short form passed for another key
- [B1947, B1948](b1947-older-page-after-the-move.md): after the move to a bucket, a page of 0.6 connected directly
- [B1960](b1960-doubt-at-every-stall.md): a guard that kept stalling for under 2 s was never left
- [B1961](b1961-rests-of-the-link-fixes.md): what the fixes for K7 and B843 left (open)
- [B1962](b1962-a-firewall-keeps-old-links.md): a guard behind a stateful firewall kept new clients waiting
- [B1963](b1963-a-cut-off-guard-passes-status.md): a guard that turned everyone away passed `server status`
- [B1980, B1981, B1984, B1986](b1980-third-round-of-exclusions.md): what the second fixes to exclusions and margins broke
- [B1982](b1982-title-or-total-changes-the-separator.md): one title or total row made a CSV split wrongly
- [B1983](b1983-guess-confirmed-in-a-pdf.md): "Find in this PDF" confirmed a guessed phrase
- [B1985](b1985-uncomputed-array-shown-as-zero.md): an uncomputed array formula showed as 0
- [B1987](b1987-footnote-zero.md): an odt showed `[footnote 0]`
- [B2001](b2001-a-guard-that-starts-lends-less.md): a guard that started took old losses for new ones
- [B2002](b2002-bad-sector-alarm.md): one bad sector alarmed for ever
- [B2003](b2003-retired-holder-and-firewall.md): a retired holder was told to check its firewall
- [B2004](b2004-no-bound-under-30.md): no bound on ring points under 30 present servers
- [B2005](b2005-retired-with-unread-records.md): "safe to switch off" with unread records
- [B2006](b2006-repair-judged-by-old-figures.md): `steward status` judged repair by figures an hour old
- [B2007](b2007-full-beside-room-in-a-house.md): "full" while part of a house has room (narrowed)
- [B2020](b2020-slot-names-fewer-keys.md): a backup got nothing if a steward's keys came after the draw
- [B2021](b2021-growth-spoils-tokens.md): growing from one steward spoilt a lowered or stopped pass's tokens
- [B2022](b2022-one-ledger-proves-nothing.md): a backup got nothing of a draw that only one ledger had kept
- [B2023](b2023-raise-after-a-publish.md): a backup got nothing of what its home drew after a publish
- [B2024](b2024-upgrade-waits-for-long-gone-stewards.md): an upgrade with one steward down stopped all draws
- [B2025](b2025-withdrawal-leaves-a-pledge.md): a withdrawal left a pledge while the third steward was lost
- [B2026](b2026-returning-keeper-reopens-a-group.md): a token paid again through a keeper that had been off
- [B2040](b2040-correction-of-a-twin.md): followers on 0.6 missed the correction of an entry with a twin
- [B2041](b2041-announced-story-waits.md): a story that appeared after a start was held back
- [B2060](b2060-a-stripe-assembled-twice.md): two couriers assembled the same stripe
- [B2061](b2061-a-visits-opening-slows-a-fetch.md): a visit's opening slows a fetch on a narrow line
- [B2062](b2062-reads-moved-between-slow-couriers.md): reads moved between two couriers that both waited for holders
- [B2063](b2063-full-middles.md): on full middles a reader steps down, and a port is passed
- [B2070](b2070-all-three-holders-retire.md): a block was decoded while its three holders retired
- [B2071](b2071-planted-bugs-by-luck.md): the desks' planted bugs rested on luck
- [B2100](b2100-surplus-after-a-large-move.md): surplus copies stayed after a large move
- [B2120](b2120-two-stranded-posts.md): after two stranded posts, a repeat moved a confirmed entry
- [B2121](b2121-large-story-behind-fetches.md): in a visit on `pocket`, fetches kept out a story of 300 kB
- [B2122](b2122-losses-beyond-the-cushion.md): a long loss showed at the guard
- [B2140](b2140-most-keepers-forget.md): a token pays again if most keepers do not know it and the rest are away (narrowed from 6 to 18)
- [B2141](b2141-upgrade-soon-after-a-change.md): an upgrade soon after a change of stewards needs them all (open)
- [B2142](b2142-slots-without-proof.md): a slot with no proof came back only within the allowance
- [B2200](b2200-all-clear-after-growth.md): after a large growth, a tenth destroyed files, and `steward status` passed
- [B2201](b2201-middle-in-the-guards-zone.md): a visit's middle was often in its guard's zone
- [B2202](b2202-lost-spare-copies-wait-a-day.md): spare copies that went with their servers waited for the daily pass
- [B2203](b2203-reads-stall-after-growth.md): reads stall after a large growth on narrow ports
- [B2220](b2220-all-clear-after-enlarging.md): `steward status` passed as soon as the small disks were enlarged
- [B2221](b2221-first-zone-cannot-be-withdrawn.md): a first zone could not be withdrawn
- [B2240](b2240-excluded-attachment-goes-out.md): `--exclude` let out an attachment of that name
- [B2241](b2241-a-date-swallows-the-next-header.md): a date swallowed the next header, and an attachment was saved as base 64
- [B2242](b2242-message-keeps-its-from-line.md): a message was saved with its mailbox's `From ` line
- [B2243](b2243-message-cut-at-a-patch.md): a message was saved cut short
- [B2244](b2244-pass-in-a-mail-with-bare-returns.md): a pass went out in a mail whose lines end in CR
- [B2260](b2260-a-guard-can-withhold-the-roster.md): a guard could withhold the roster from a visitor
- [B2261](b2261-exclusion-refused-for-a-guess.md): a pattern that fits nothing can stop a publish (narrowed, open)
- [B2300](b2300-secret-in-a-bounce.md): a pass or an old key went out inside a bounce
- [B2301](b2301-pass-in-a-mail-with-bare-returns.md): the first fix for B2244 changed nothing in the real program
- [B2302](b2302-more-excluded-attachments.md): `--exclude` still let out some attachments
- [B2303](b2303-search-misses-after-from-address.md): the first fix for B2242 made search miss words in silence
- [B2304](b2304-needless-refusals.md): the fix for B2240 refused harmless folders
- [B2305](b2305-wrong-lengths.md): one wrong `Content-Length` spoiled other saves
- [B2306](b2306-interrupted-post-moves.md): one interrupted post and a fork were enough for B2120
- [B2307](b2307-from-line-stays.md): after the first fix for B2242, drafts still kept the mailbox's line
- [B2320](b2320-gap-never-closes.md): with a zone down, no witness signed for a network's first pass
- [B2321](b2321-lone-pledge-stays.md): a lone pledge stayed if the other backer withdrew twice
- [B2322](b2322-withdrawal-beside-0-6.md): `change withdraw` failed beside stewards on 0.6
- [B2340](b2340-false-alarm-beside-retired-holders.md): `steward status` kept failing while retired holders ran
- [B2341](b2341-empty-newcomers-hide-founders.md): large, empty newcomers hid the founders from `steward status`
- [B2360](b2360-a-guard-with-short-stalls-is-kept.md): a guard with very short stalls is kept (open)
- [B2361](b2361-a-paused-visit-is-slow.md): the fix for B1882 slowed `pocket` under raids
- [B2400](b2400-stripes-gather-on-quick-holders.md): a key was given for a stripe that three quick holders could destroy
- [B2401](b2401-burst-beside-monthly-plans.md): a burst of publishes beside monthly plans fails (fixed in part)
- [B2420](b2420-bound-ignores-operators.md): the bound ignored operators, so a tenth destroyed files while status passed
- [B2421](b2421-status-passes-during-repair.md): `steward status` passed while repair was under way
- [B2422](b2422-status-ignores-silent-holders.md): `steward status` passed if the holders that had everything did not answer
- [B2440](b2440-pass-taken-for-a-key.md): a pass went out uuencoded, or cut by HTML's tags
- [B2441](b2441-pdf-in-drawing-order.md): a PDF's line was read in the order of drawing
- [B2442](b2442-soft-hyphen.md): a word that Chromium broke at a soft hyphen was not found
- [B2443](b2443-sign-splits-a-word.md): a sign with no width split a Hindi word
- [B2444](b2444-reading-aids-in-doc.md): a name with furigana was not found in a .doc
- [B2460](b2460-message-cut-or-joined-by-a-guess.md): a guess at a `From ` line cut or joined a saved message
- [B2461](b2461-quote-removed-that-was-never-added.md): a save removed a `>` that the mailbox had not added
- [B2462](b2462-senders-own-quote.md): a sender's own `>From ` can lose its `>` (fixed in part)
- [B2520](b2520-stalled-post-moves.md): a post that stood still moves an entry that another home had confirmed (fixed in part)
- [B2521](b2521-repeat-is-refused.md): the repeat of a confirmed entry is refused while its number is shared (no fix in this protocol)
- [B2522](b2522-post-costs-more.md): a post can cost more than its preview said (no fix)
- [B2523](b2523-long-story-behind-fetches.md): fetches keep out a story that the lane cannot carry in 30 s (open)
- [B2540](b2540-steady-middles-in-the-guards-zone.md): steady middles, and so a visit's fallbacks, ignored the guard's zone
- [B2541](b2541-the-cushion-slows-a-megabyte.md): the usher's cushion took a megabyte past 2.3 s
- [B2542](b2542-what-a-courier-cannot-bring.md): what is left of a guard's hold on the roster (open)
- [B2560](b2560-cells-are-spliced.md): neighbouring cells of a PDF were spliced line by line
- [B2561](b2561-late-word-beside-a-mark.md): B2441 still showed on a line with a footnote's mark
- [B2562](b2562-exclude-misses-names.md): `--exclude` missed a GBK name, and attachments of mail in CSV or JSON
- [B2563](b2563-pass-in-wrapped-encodings.md): a pass went out in Gmail's JSON, a folded calendar, or quoted uuencoding
- [B2564](b2564-needless-refusals.md): a bare `--exclude` stopped at an office file's parts, and at a quoted header
- [B2580](b2580-empty-network-says-full.md): an empty network said "full" beside one operator's couriers
- [B2581](b2581-status-ignores-holders-on-0-6.md): `steward status` passed while founders on 0.6 had every copy
- [B2582](b2582-newcomers-dilute-the-shortage.md): large empty holders hid missing copies from `steward status`
- [B2600](b2600-news-behind-a-large-story.md): a story that gets no share of a visit keeps out news that would (open)
- [B2601](b2601-surcharge-holds-the-turn.md): a post that waited for its surcharge held up the whole feed
- [B2620](b2620-a-tenth-down-stops-publishes.md): with a tenth of the servers down, some publishes failed
- [B2621](b2621-cells-drawn-from-the-right.md): texts side by side were still spliced if the left one was drawn later
- [B2622](b2622-upload-is-gone.md): with a tenth down beside one operator's couriers, a publish hears "part of the upload is gone" (open)
- [B2640](b2640-large-roster-news.md): a client threw away a courier's roster news of over 64 KiB
- [B2641](b2641-roster-check-delays-feeds.md): the question for the roster held up a `pocket` reporter's feeds
- [B2660](b2660-quoted-or-unmarked-base-64.md): base 64 is not opened behind quotes, or with no header
- [B2700](b2700-erased-on-old-proofs.md): a retiring holder erased a copy on proofs that were over five seconds old
- [B2701](b2701-late-words-at-a-lines-end.md): some words that a PDF draws late still stay out of turn (fixed in part)
- [B3000](b3000-a-lying-courier-parks-a-stripe.md): a lying courier could get a key for a stripe that only its friends held, or nobody
- [B3001](b3001-a-prepared-randomizer.md): a courier could offer a prepared stripe as a randomizer, and later destroy the files on it
- [B3002](b3002-spare-copies-not-saved-after-growth.md): after a growth the founders died, and spare copies were not used
- [B3003](b3003-covered-text.md): text under a black box was "Checked in every part"
- [B3005](b3005-correction-keeps-another-key.md): a correction went out with another story's key
- [B3006](b3006-retraction-arrives-as-read.md): a retraction arrived as "Read"
- [B3007](b3007-recognised-scripts.md): no Arabic or Hebrew word was found in a recognised scan
- [B3009](b3009-nothing-new-unknown.md): the site said "Nothing new" since a visit that it did not remember
- [B3010](b3010-operators-were-words.md): `a OR b` and `Orl*` found nothing, and did not say why
- [B3011](b3011-departed-servers-count.md): ordinary turnover made a half-empty network say "full"
- [B3012](b3012-line-too-slow-for-the-lane.md): a line that was too slow for the lane was blamed on the stewards
- [B3013, B3221](b3013-tabs-pass-the-ration.md): tabs passed the day's ration, and a fast lane was resumed unasked
- [B3014, B3220, B3222](b3014-tabs-do-not-hear.md): in WebKit, tabs of the single file stayed connected, and erasing erased nothing
- [B3015](b3015-held-link-dropped.md): a tapped link was dropped in silence
- [B3020, B3021, B3320, B3321](b3020-healthy-legs-are-abandoned.md): a visit gave up sound legs, and lacked spares for failed ones
- [B3022](b3022-a-slow-guard-holds-visitors.md): a slow guard was ten times worse than a dead one
- [B3023](b3023-pocket-on-64-kbits.md): on 64 kbit/s, one `pocket` client failed a fetch after its visit (not shown again)
- [B3024](b3024-webkit-articles-and-saves.md): in WebKit an article's links did nothing, and the single file could not save
- [B3025](b3025-windows-authorities.md): on Windows, bridges depended on the clock
- [B3026](b3026-silent-failures-of-a-server.md): a dropped server raised no alarm, and SIGHUP stopped one for good
- [B3027](b3027-stale-free-room.md): `steward status` showed 590 MiB free when about 160 were
- [B3100](b3100-a-room-ticket-at-two-couriers.md): two couriers were shown one publish's ticket for the last room
- [B3120](b3120-last-writes-gather.md): a small, nearly full fleet's last writes gathered on few holders
- [B3140](b3140-moves-charged-after-admission.md): an ordinary move was charged as an unpaid copy
- [B3160 to B3162](b3160-spare-copies-left-short.md): spare copies that are left short, or found late (B3162 is fixed)
- [B3280](b3280-spare-copies-show-dates.md): spare copies by timetable show a little of ages and dates (open)
- [B3004](b3004-previews-change-the-text.md): previews changed what a document says
- [B3004](b3004-sheets-and-mail.md): previews of sheets and HTML mail changed what they say
- [B3101](b3101-overload-wasted-blocks.md): overloaded holders sent a third more than readers needed
- [B3008](b3008-folded-parameters.md): a mail's parameter lost its value at a fold
- [B3260](b3260-full-is-called-busy.md): with a zone down, a full network is called busy (open)
- [B3261](b3261-replaced-zone-is-not-away.md): a large zone that is replaced does not become away (open)
- [B3262](b3262-restored-block-keeps-one-copy.md): a restored block can keep one copy (open)
- [B3102](b3102-last-room-after-second-seals.md): a crowd may leave more of the last room unused than on 0.7 (open)
- [B3440](b3440-encoded-brackets.md): a link whose brackets were encoded opened the wrong place in silence
- [B3260](b3260-full-is-called-busy.md): with a zone down, a full network was called busy
- [B3261](b3261-replaced-zone-is-not-away.md): a large zone that was replaced did not become away
- [B3262](b3262-restored-block-keeps-one-copy.md): a restored block could keep one copy
- [B3102](b3102-last-room-after-second-seals.md): a crowd left more of the last room unused than on 0.7
- [B3340](b3340-frozen-clients-end-a-middles-link.md): frozen clients could end a middle's link, and the legs of others on it
- [B3360](b3360-warm-set-grew-by-reads.md): a courier's warm set grew by what had been read
- [B3380](b3380-old-orphans-multiply.md): under heavy turnover, a few blocks got ever more spare copies (fixed in part)
- [B3381](b3381-restarts-forget-small-losses.md): restarts forgot small losses of keepers
- [B3520](b3520-a-guard-moves-the-marks.md): any of a client's guards can move the marks of its hold
- [B3521](b3521-scouts-ask-more-than-daily.md): a client asks other guards for the roster more often than once a day
- [B3522](b3522-early-reads-outside-the-pool.md): what is read ahead was not counted in the client's memory
- [B3523](b3523-a-waiting-search-forgets-a-loss.md): a search that waits its turn can forget one of its losses
- [B3550, B3551](b3550-narrow-lines-dial-other-guards.md): on some narrow lines a visitor left a sound guard. B3602 is the rest of it (open)
- [B3600](b3600-the-judge-took-a-warm-opening-for-demand.md): the judge took a warm link's opening for demand
- [B3601](b3601-a-left-guard-goes-on-sending.md): a guard that a `pocket` client has left may go on sending for 20 s (open)
- [B3800](b3800-the-judge-missed-changes-of-guard-on-demand.md): the judge missed changes of guard that follow demand
- [B3801](b3801-one-batch-breaks-r7-on-amble.md): on `amble`, one batch breaks R7
- [B3820](b3820-a-newer-network-file-redirects-links.md): a stranger's network file can lead links to the stranger's site
- [B3821](b3821-a-busy-repair-stops-the-timetable.md): a repair that stays busy stops the timetable of spare copies
- [B3960](b3960-a-document-takes-the-pages-direction.md): a document with a table took the page's direction
- [B3822](b3822-holders-on-0-7-miss-a-report-of-loss.md): holders on 0.7 miss a wiped holder's report
- [B3640](b3640-a-freeze-during-a-notice.md): a freeze during a step's notice costs a visit ten seconds
- [B3920](b3920-missed-ticks-lower-a-visit.md): a guard's missed ticks lowered a visit for good
- [B3802](b3802-some-blocks-are-a-spare-copy-short.md): some blocks are a spare copy short, with no fault (fixed in part)
- [B3552](b3552-a-guard-fails-during-a-notice.md): a test of a failed guard had been moved away from a step
- [B3620 to B3622](b3620-late-answers-were-thrown-away.md): a slow read was asked again too late, and its first answer thrown away
- [B3460](b3460-repair-on-a-real-plan.md): P4 is not shown at a real plan's ratio of port to steady rate (open)
- [B3524](b3524-a-tab-brings-back-a-follow.md): a tab that restarts its client brings back a follow that another tab ended
- [B3700](b3700-a-client-on-field-never-answers.md): a client that was started on `field` never answered a command
- [B3701](b3701-qr-changed-a-links-path.md): `qr` put a link's path into capitals
- [B3460](b3460-repair-on-a-real-plan.md): repair was late at a real plan's ratio of port to steady rate
- [B3702](b3702-a-playing-film-shows-on-one-core.md): on one core, a playing film shows in the link's timing (open)
- [B3540](b3540-a-story-is-not-read-ahead.md): not reading ahead in a story hints at a follower (open)
- [K1 to K3](k01-last-room.md): crowds at the last room
- [K5](k05-full-paths-stop-feeds.md): `uneven.py` left a story unfinished
- [K6](k06-starved-twins.md): does demand tip a step-down when processors run short?
- [K7](k07-packet-lost-twice.md): a packet that was lost twice made a client leave a sound guard
- [K10](k10-depots-forget.md): a `pocket` publish never ended while middles kept restarting
- [K11](k11-progress-stood-still.md): a slow publish showed no progress for minutes
- [K12](k12-slow-couriers.md): slow couriers alone could not publish
- [K16](k16-capped-repair.md): capped repair has little to spare
- [K18](k18-token-with-silent-witnesses.md): a token whose witnesses are silent is lost (open)
- [K17 and K19](k19-what-the-links-leave-open.md): why they stay open
- [K20](k20-narrow-lossy-lines.md): reply times show recent reads on a narrow, lossy line (open)
- [K21](k21-publishing-on-desk.md): a courier's timing hints at a publish on `desk` (open)
- [K22](k22-order-of-key-circuits.md): an idle and a busy twin ran different key circuits
- [K24](k24-font-overflow.md): an addition overflowed in the font library
- [K25](k25-page-with-no-size.md): a PDF page lacked ink, with no warning
- [K27](k27-stories-behind-fetches.md): a new story waited for as long as fetches filled the lane
- [K30](k30-key-with-two-copies.md): a key can come while a block has two copies
- [K31](k31-proof-by-fetching.md): a holder can pass a proof by fetching the block (open)
- [K32](k32-over-a-quarter-silent.md): nothing was repaired while over a quarter of the fleet was silent
- [K33](k33-twins-and-rot.md): two blocks at one position, and rot that is found late
- [K35](k35-retiring-hangs.md): retiring hung although others had room
- [K36](k36-permanent-remains.md): a restart makes unfinished uploads permanent
- [K15 and K38](k38-guards-that-cannot-be-judged.md): what a client cannot know about its guards (open)
- [K39](k39-cubic-and-fast-lanes.md): without BBR, a lossy path cannot carry a fast lane (open)
- [K40](k40-a-limit-on-packets.md): a guard limits bytes, but not packets (open)
- [K42](k42-one-house-without-a-pass.md): no rule both heals a stripe in one house and keeps a house from writing (open)
- [K43 and K44](k43-two-lying-witnesses.md): two lying witnesses (fixed), and half of a group lost (no fix)
- [K45](k45-rival-amendments.md): a steward who signs both sides can split the chain
- [K46](k46-month-of-silence.md): one wrong date revoked servers, or kept them for ever
- [K47, W24](k47-copy-shows-publishing-times.md): a copy of a home shows when its owner publishes (open, and no fix is possible)
- [K47](k47-steward-marks-one-reporter.md): a steward that hid from the others could mark one reporter
- [K48](k48-home-confirms-unfinished-publish.md): a home and the source confirm an unfinished publish
- [K50](k50-room-for-feeds.md): one pass can use up the room for feeds (open)
- [K51](k51-hidden-notices.md): three lying couriers hid an entry for up to nine hours
- [K52, K14, K18 and K41](k52-what-stays-open.md): why they stay open
- [K53](k53-fast-without-a-path.md): `status` said "fast" on a path that was not
- [K54](k54-failed-pipe.md): `publish -` gives a key for a pipe whose program failed
- [K54](k54-seed-fills-network.md): `seed` could fill a network for good
- [K55](k55-link-outside-linux.md): outside Linux, another user who reads the page's link first gets in
- [K59](k59-orphan-on-windows.md): on Windows a parser's worker could outlive its parent
- [K60](k60-made-up-offers.md): made-up offers made a publish repeat a randomizer
- [K4, K8, K9, K13, K21 and K61](k61-what-could-not-be-shown.md): what could not be shown again
- [B3760](b3760-a-headline-counted-too-late.md): the headline benchmark could begin to count too late
- [B3900](b3900-room-kept-for-a-greedy-address.md): a guard kept room for a greedy address, and slowed another's visit
- [B4020](b4020-a-parked-stripe-fails-a-publish.md): on a far network, a parked stripe failed the publish
- [B3740](b3740-a-guards-purses-earn-too-much.md): a guard's purses earn more than its plan
- [B3980](b3980-a-repeat-is-told-full.md): a repeated publish was told "full" for what it had already stored
- [B3981](b3981-a-minute-lost-at-a-holds-end.md): a publish that met a hold's end lost a minute
- [B3982](b3982-freed-buffers-stay-in-chromium.md): in Chromium, the buffers that the site freed stayed in memory
- [B4060](b4060-the-judge-misses-leads-on-amble.md): on `amble`, the judge misses leads that it used to catch
- [B4061](b4061-handing-on-hints-at-a-keeper.md): handing on is a faint sign of who keeps a block (open)
- [B4062](b4062-a-plain-snippet-is-translated.md): a snippet of plain text can have its own words translated
- [B4140](b4140-the-checker-misses-a-proof.md): P7's checker misses a proof that follows a block on the same connection (open)
- [B3983](b3983-a-lone-publish-is-told-busy.md): a publish with no rival was told that others had taken the room (open)
- [B4141](b4141-hung-disks-outlast-a-seal.md): two hung disks can fail a publish
- [B4100](b4100-one-twins-loss-excuses-the-others-lead.md): on `amble`, the judge lets one twin's lost packet excuse the other's lead (open)
- [B4101](b4101-a-repeated-post-gives-up-its-turn.md): a post that is repeated at once can lose its turn, and pay twice for its pages (open)
- [B5000](b5000-restarted-keepers-never-restore.md): keepers that had just started never restored a lost stripe
- [B5001](b5001-status-passes-while-blocks-are-short.md): with 20 servers or fewer, `steward status` passed however many blocks were short
- [B5002](b5002-real-last-copies-refused.md): real last copies were refused beside free room
- [B5003](b5003-slow-disk-erases-on-old-proofs.md): a slow disk erased copies on proofs that were 25 s old
- [B5004](b5004-wiped-disks-get-no-burst.md): savings were not used when lost holders came back empty
- [B5005](b5005-revoking-hides-spare-copies.md): revoking seized holders turned spare copies off
- [B5006](b5006-plans-cannot-keep-the-timetable.md): a holder on a monthly plan gave spare copies more slowly than they ran out
- [B5007](b5007-too-few-spare-copies.md): too few spare copies after a growth, during a dip, and with three operators
- [B5008](b5008-outages-use-up-the-rounds.md): passing outages and resizes used up the rounds that a real loss needs
- [B5009](b5009-wrong-dates-and-spare-copies.md): one start with a wrong date erased spare copies, skipped rounds, or took all memory
- [B5010](b5010-status-shows-room-that-is-not-there.md): `steward status` showed 45% free while every publish heard "full"
- [B5011](b5011-trouble-passes-for-health.md): three kinds of trouble raised no alarm or no alert
- [B5012](b5012-unit-gives-up-on-a-late-disk.md): the package's unit gave up on a late disk, and could not use blocks under /home
- [B5020](b5020-legs-round-the-guards.md): one link took every usher's room
- [B5021](b5021-silent-legs.md): a silent leg kept bandwidth that was taken back
- [B5022](b5022-plans-billed-for-padding.md): idle `pocket` readers silenced servers on plans
- [B5023](b5023-one-holder-fills-the-line-for-second-seals.md): one holder could fill every server's line for second seals
- [B5024](b5024-metrics-port-keeps-requests.md): the metrics port kept unfinished requests for ever
- [B5025](b5025-a-rush-loses-its-visits.md): in the weekly rush, nine in ten lost their visit
- [B5030](b5030-clean-brings-back-hidden-photos.md): `clean FOLDER` brought back deleted and hidden photos
- [B5031](b5031-trimmed-footage-is-played.md): the player gave what was trimmed off or switched off
- [B5032](b5032-redacted-names-that-a-pdf-keeps.md): a PDF was "checked" though a redacted name was still in it
- [B5033](b5033-boxes-that-office-checks-miss.md): ordinary boxes on slides, and labelled boxes in documents, were missed
- [B5034](b5034-yes-is-silent.md): `publish --yes` said nothing of a large part, or of coordinates in a recording
- [B5035](b5035-clean-keeps-or-loses-too-much.md): clean copies kept a clock, a name or a depth map, and lost transparency and colours
- [B5036](b5036-a-crash-marks-the-newest-blocks.md): after a crash, a disk showed which blocks were arriving
- [B5037](b5037-disks-and-homes-show-an-order.md): a disk gave the order of tokens and notices, and a home the moment of its last publish
- [B5038](b5038-scouts-with-a-fresh-roster.md): a client with a fresh roster showed itself to guards beyond its eight
- [B5039](b5039-audit-omits-spare-copies.md): `server audit` left spare copies out
- [B5040](b5040-nothing-new-over-a-retraction.md): "Nothing new" over a retraction that was never on the screen
- [B5041](b5041-locked-follows-hide-a-correction.md): locked follows hid a correction, and a story opened under another feed's title
- [B5042](b5042-merged-cells-and-links.md): previews dropped merged cells and links' addresses
- [B5043](b5043-wrapped-link-saves-everything.md): a wrapped link saved the whole publication
- [B5044](b5044-mp3s-play-from-the-wrong-place.md): MP3s played minutes from where they said
- [B5045](b5045-sound-films-stop.md): the player failed on films that the browser alone plays
- [B5046](b5046-false-costs-during-a-hold.md): costs and times ignored a hold
- [B5047](b5047-kept-saves.md): kept saves lost progress, came twice or could not be deleted
- [B5048](b5048-persian-digits.md): fields for numbers refused Persian and Arabic digits
- [B5050](b5050-slow-disks-fail-publishes.md): three slow disks of 30 failed publishes
- [B5051](b5051-another-index-pays-again.md): after an upgrade, an unfinished folder was paid for again in full
- [B5052](b5052-keep-trying-gives-up.md): `--keep-trying` gave up, and the page never went on with a publish
- [B5053](b5053-a-hold-that-falls-back.md): a hold that fell back failed the publish under way
- [B5054](b5054-posts-and-cleaned-files-pay-twice.md): a post from two homes, or a cleaned file after a restart, costs more than it said (open)
- [B5055](b5055-offline-for-two-minutes.md): a publish that began offline failed after 120 s, and said 60
- [B5060](b5060-a-bad-line-changes-guards.md): on a line that is slow or drops out, a client keeps changing guard (open)
- [B5061](b5061-many-fetches-in-a-visit.md): over 50 fetches at once got a fraction of a visit
- [B5062](b5062-stories-wait-behind-fetches.md): beside many fetches a story did not arrive, or did not open
- [B5063](b5063-a-visit-starves-the-lane.md): a client's own visit starves `field` or `desk` (open)
- [B5064](b5064-a-hold-on-the-stated-line.md): on the line that the guide names, a hold is given up as it begins (open)
- [B5065](b5065-killed-publishes-keep-the-lane.md): killed publishes go on using the lane (open)
- [B5066](b5066-waiting-fetches-use-up-descriptors.md): with 1,024 open files allowed, fetches that should wait failed
- [B5067](b5067-slow-steady-fetches-in-a-raid.md): the slowest steady fetch in a raid has several seconds added (open)
- [B5220](b5220-status-overrates-savings.md): holders overrated what repair could have on a plan
- [B5221](b5221-flapping-leaves-surplus.md): a holder that kept dropping out left surplus copies for a day
- [B5260](b5260-a-crowd-kept-the-middles.md): one address kept the middles full through other guards
- [B5261](b5261-visits-openings-were-not-booked.md): visits' openings were not booked
- [B5280 and B5281](b5280-trimmed-films-in-some-browsers.md): what is left of B5031
- [B5300](b5300-a-wrong-clock-dates-a-post.md): couriers with a wrong clock gave a confirmed post their date
- [B5301](b5301-a-wrong-clock-strands-a-closing.md): with a courier's clock wrong, a failed `feed close` lost a confirmed post
- [B5320](b5320-cancelled-save-delivers.md): a cancelled save replaced its output later
- [B5321](b5321-exclude-two-stars.md): `--exclude` left out only some of what `**` or `{,x}` names
- [B5322](b5322-exclude-completed-path.md): `--exclude` with the path that a shell completes fitted nothing
- [B5323](b5323-pipe-retry-gives-tail.md): an app's retry of a pipe gave a key for its tail
- [B5324](b5324-paused-lists-hang-fetches.md): a few paused lists hung every fetch
- [B5325](b5325-stored-mailbox-called-damaged.md): a mailbox that a zip holds uncompressed was called damaged
- [B5326](b5326-no-worker-publishes-pass.md): an app with no worker published a pass that stood in a PDF
- [B5327](b5327-backup-ends-claim.md): an app that copied its own home lost its claim
- [B5328](b5328-app-pipe-burns-allowance.md): an app's pipe that did not fit spent its allowance
- [B5329](b5329-old-proxys-password.md): an app sent one proxy's password to another
- [B5330](b5330-failing-proxy-not-named.md): a failing proxy was not named
- [B5331](b5331-app-books-no-visit.md): an app without `maintain` booked no visits
- [B5332](b5332-batch-corrects-twice.md): one step of posts could repeat a post or hide a correction
- [B5340](b5340-a-wrong-date-stops-publishes.md): one steward with a wrong date stopped publishes, and `steward status` passed
- [B5341](b5341-a-restored-home-keeps-the-salt.md): after a home was restored, a redacted file's key could confirm what was taken out (in part)
- [B5342](b5342-old-disks-lose-spare-copies.md): spare copies that went with an old disk were not given again
- [B5343](b5343-apply-drops-a-waiting-zone.md): the next `server apply` dropped a waiting change of zone
- [B5344](b5344-approve-replaces-a-waiting-vote.md): `steward approve` replaced the steward's own waiting vote
- [B5345](b5345-second-move-is-called-off-early.md): a move that replaced another was called off 30 days after the first
- [B5346](b5346-a-fast-clock-spoils-a-backup.md): the backup of a home whose clock was months ahead had no allowance in the next period
- [B5360](b5360-runs-share-a-child.md): one run of a command was judged by another's exit status
- [B5380](b5380-a-record-in-the-cache-alone.md): a receipt could rest on a record that was only in the cache
- [B5381](b5381-a-seal-finds-no-stand-in.md): a publish that had fitted was told "full" when a disk was lost during its seals
- [B5400, B5403](b5400-a-holder-that-is-ahead-alone.md): a holder that ran ahead alone said for days that it owed copies
- [B5401](b5401-dead-founders-stop-a-growth.md): three founders that died during a step kept all others waiting for three days
- [B5402](b5402-old-clients-list-waiting-guards.md): a client on 0.8 keeps waiting guards on its list (open)
- [B5404, B5405](b5404-revoked-and-then-restarted.md): keepers that restarted just after a revocation restored nothing, and said that all was well
- [B5406](b5406-late-starters-skip-the-steps.md): servers that first ran long after their admission skipped the steps
- [B5420](b5420-a-saved-folder-with-another-index.md): a folder that was saved with an earlier index, and whose key was lost, was paid for again
- [B5421](b5421-a-closing-across-versions.md): `feed close` blamed a dead client when the running one was 0.8
- [B5422](b5422-an-edit-passed-for-a-new-index.md): beside a checkpoint of 0.7 or 0.8, an edit of the last file passed for a new index
- [B5440](b5440-advice-unmutes-a-voice.md): the advice on hidden footage made a hidden voice audible
- [B5441](b5441-two-stars-fit-folders-above.md): `--exclude '**draft**'` fitted the folders above the source
- [B5442](b5442-clean-passes-over-empty-files.md): `clean FOLDER` passed over an empty file in silence
- [B5443, B5444 and B5445](b5443-links-at-line-breaks.md): three faults in the fix for changed links
- [B5446](b5446-a-fragmented-films-trimmed-end.md): the page played the trimmed end of a fragmented film that also begins between key frames
- [B5447](b5447-coordinates-in-an-mp3.md): `publish --yes` said nothing of coordinates in an MP3's tag
- [B5448](b5448-a-clean-copy-keeps-the-time-of-day.md): a clean copy kept a film's start time if it was under a day
- [B5460](b5460-a-seal-passes-the-limit-too-easily.md): a seal's copy could pass the limit for publishes whenever any holder was slow (fixed in part)
- [B5461](b5461-two-stars-after-a-slash-fit-folders-above.md): `**/draft**` still fitted the folders above the source
- [B5462](b5462-a-large-raided-file-can-be-late.md): a read with two blocks behind "busy" holders failed at every courier
- [B5470](b5470-fast-steps-spent-the-rushs-reserve.md): relays lent fast steps the savings that are kept for a rush
- [B5471](b5471-publishes-fail-in-a-rush.md): publishes fail in a rush, long before fetches do (open)
- [B5472](b5472-visits-lack-tails-in-a-rush.md): in a rush, a visit is often short of a tail (open)
- [B5473](b5473-received-blocks-end-links-on-a-small-plan.md): blocks that a courier receives can end its links, on a small plan (open)
- [B5510](b5510-returning-servers-skip-the-steps.md): servers that return from being away skip the steps (open)
- [B5511](b5511-a-late-list-lets-a-server-in.md): a server skipped its wait if the admission overtook a steward's list
- [B5512](b5512-moves-for-a-passing-roster.md): founders sent blocks twice when an admission came in several rosters
- [B5530](b5530-status-passes-beside-a-blank-disk.md): the status passed just after a holder came back with a blank or old disk
- [B5531](b5531-status-passes-while-copies-are-on-their-way.md): a holder said that it owed nothing while its copies were on their way
- [B5532](b5532-four-operators-share-keepers.md): with four operators, two spare copies of a block shared a keeper
- [B5533](b5533-first-to-run-ahead-owe-nothing.md): the first holders to run ahead said that they owed nothing
- [B5534](b5534-a-newcomer-stays-new.md): a newcomer stayed new long after its blocks had come (open)
- [B5550](b5550-what-the-check-still-misses.md): what the check for covered text still misses (open)
- [B5600](b5600-a-dead-courier-left-a-gap.md): a dead courier left a visit's leg with no tail for seconds
- [B5601](b5601-the-low-steps-are-empty-half-the-time.md): the low steps of a visit are empty for half of the time (open)
- [B5602](b5602-a-squeezed-line-never-drained.md): once the line to the holders has been too narrow, reads keep it full (open)
- [B5610](b5610-an-upgrade-just-after-a-revocation.md): keepers that leave 0.8 just after a revocation save no orphan (open)
- [B5611](b5611-a-dead-middle-cost-a-visit.md): with no rush, one dead middle cost visitors their visit (fixed in part)
- [B5630 to B5638](b5630-more-ways-past-the-check.md): more ways past the check for covered text (open)
- [B5639](b5639-a-folder-above-no-longer-excluded.md): `--exclude '**/cases/**/names.txt'` published that file from `cases/leak`
- [B5640](b5640-false-link-marks.md): a sheet's preview gave a false address for a link, or none
- [B5641](b5641-long-mp3s-seek-off.md): a long MP3 of varying rate still played up to 50 s from its time
- [B5642 and B5643](b5642-a-snug-bar-on-a-scan.md): a snug bar on a scan was missed, and an encrypted scan raised a false alarm
- [K62](k62-second-page.md): a post that loses its turn pays for a second page (open)
- [W27](w27-room-can-be-measured.md): anyone with a pass can measure the room below 4 TiB
- [W28](w28-majority-runs-together.md): a decision needs a majority that run at the same time (open)
- [W29](w29-hidden-text.md): an article's hidden text had no notice
