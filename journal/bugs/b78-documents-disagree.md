# B78: the documents disagreed

**Found by** a model that listed the promises of 0.4. Another model read both sides of each pair again.
*Narrowed* means that the documents now agree because a promise says less than it did. That is no fix, so those rows name what is still open.

| Id | The disagreement | Today |
|---|---|---|
| D1 | A reporter on 0.3 loses nothing, or four tokens a stripe | Every page says four. K17 is open |
| D2 | `capacity` covers every file, or is passed by 60 MiB | Narrowed here: the volunteers' guide names the two files that can pass it. After a shrink that [saves their records](b294-capacity-empties-spent.md). After an upgrade from 0.3 it was [B312](b312-files-pass-capacity.md) |
| D3 | Nothing is paid for twice, or only within a period | The guide is exact. The wider claim is in the changelog of 0.4. K18, K41 and K62 are open |
| D4 | No block is written without a pass, or two operators can | Narrowed: both pages say two operators. K42 is open |
| D5 | A transfer fails after 60 s without progress, or stands still for longer | [Fixed](k11-progress-stood-still.md). The judge's 300 s bound a whole command |
| D6 | No error holds a file name, or a changed file is named | R15 says that a command may name the user's own files to that user, which tells nobody else |
| D7 | A disk's keys reveal no times, or editions and periods | Narrowed here: R14 now names both, as the volunteers' guide did. Neither dates a block |
| D8 | The status says fast only with a grant, or without | [Fixed](k53-fast-without-a-path.md) |
| D10 | A fast start returns after ten minutes, or two grace periods | Both say two grace periods |
| D11 | Guards take room back for repair, or never lend it | Both say that it is never lent |
| D12 | The architecture left out clauses of R8, R21 and R23 | It has all three |
| D13 | A home reaches 8 guards, or 16 on `archive` | The judge's table had both. Its list of limits was mended here |
| D14 | A watcher cannot see a fetch, or sees faint signs | Narrowed: the guide names the signs. K21 is open |
| D15 | No history is stored, or save folders and a minute are | The guide lists them, and what lies outside the home |
| D16 | Entries cannot be removed and closing is final, or a lower closing outranks | Mended here: the guide says that a later closing can lower the number, and that 0 withdraws all |
| D17 | Editions come once a grace period, or every ten minutes | Both say whichever is sooner |
| D18 | Clients draw once a period, or twice a day | They draw once a period, and ask for a raise twice a day. The page names both |
| D19 | A publication holds 32 GiB, or 4 TiB | The format allows 4 TiB, and a client publishes 32 GiB. The reference says both |
| D20 | Guards hold no blocks, or keep those of 0.2 | R10 holds once they have handed those over, since [erasing them lost files](b140-guards-erased-saved-blocks.md) |

The list had no D9. In `performance.md`, only the first minutes were measured again on 0.5. Stories with a fast start had slowed from 12 s to 16 s, and the cause was not traced.
