# B502, B377, B387: a publish paid for nothing, or twice

**Problem.** Model testers appended to a 15 MB file at 1 MB. The publish paid for all of it, gave no key and did not mention the cost, and the repeat paid in full.

**Causes.** A change was noticed only while reading, and a publish reads up to 64 MiB ahead. The ticket that finds a checkpoint was a hash of the path, times and content, so any change lost it.
That included the time of the empty `key.txt` in `publish . >key.txt` (B387). And a quote was checked before the checkpoint was locked, or not at all (B377).

## Stopping

A thread compares names, sizes and times every 100 ms, or less often if a look takes over 10 ms. The error gives the tokens that the checkpoint has noted as paid. It says "at least", since stores may be on their way.

## Finding the checkpoint

| The ticket comes of | Touch, append, rename | An editor's new file | Once the source is deleted, a searcher with a copy |
|---|---|---|---|
| Path, times and content (0.5) | Lost | Lost | Learns nothing |
| The path, or the content's start | Kept in part | Kept | Confirms the publish |
| **The file's number and time of creation** | Kept | Handed over by the publish that sees it | Learns nothing |

Only the last was built. A folder's ticket takes in its largest file, since people empty a folder and keep it. Disks with no fine time of creation keep an exact ticket, without the times of empty files.
The price is in K48: a source that is overwritten in place no longer hides its unfinished publish. Whatever a repeat can find, a searcher can.

## What may be reused

My first plan was to reuse every load that recurs, as the transfer already could: a piece's key comes of its hash, so no key stream meets two texts. That is not enough.
The key gives the salt. A courier on a slow lane sees a whole stack, and so an old load's ciphertext. With the salt and the published text around it, it can encrypt guesses at a struck-out name until one matches.
A reporter who edits in mid-publish is doing exactly that kind of edit. Version 0.5 was safe only because its ticket changed.

So each load's note now says how much had been read, with its hash, and the salt is kept only while the content starts with all of that. The command checks this for its quote, and the client again as it reads.
A first draft kept one running mark and a count of stale loads. A note for each load needs no ordering between uploads, goes in the same write, and gives a quote that is never too low.

**Left.** An edit to a part that has gone up, or to a folder's names or sizes, pays again for what the first try spent. Paying only for the loads that differ needs a salt for each run of pieces, which is a new file format.
A file that an editor replaces while no publish runs starts again too.

## Paying no more than the quote

The quote travels with the draft, and is compared under the checkpoint's lock. A command is also refused if another printed a key for its source after it began.
A folder leaves out the files that the command's own output goes to.

**Tests.** `paying` end to end, and `passes::paying::changes` in the simulator.
