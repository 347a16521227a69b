# A rightful holder gets its block, whatever fallbacks say

**Problem.** A lying courier could leave a block with its friends alone (B3000). Nothing undid that. They showed the block to whoever asked, and repair relies on those who have a block to offer it.
Four tests in `repair::parked` showed it in four places. All failed before.

| Place | It used to | Now |
|---|---|---|
| A read | Write back only what it had decoded | Writes back to each rightful holder that said it lacks the block |
| The scrub's check of the next column | Stop once anyone showed the block | Watches it for 30 minutes, and then has a rightful holder fetch or decode it, with the rest of its stripe |
| The same, where rightful holders have only their reserve | Believe any two claims | Believes two rightful holders. Other claims must be shown, for 64 blocks a round |
| A survey | Ask a fallback for proof only while a move was due | Asks every fallback that it counts |

**What failed.**

- I first waited one grace period, not 30 minutes. Slow honest moves were then decoded ahead of missing copies: 40 blocks stayed short in `growth::a_loss_does_not_wait_…`. Asking whether the holder has the move queued would not do, since a liar can offer a block and stall.
- Having every doubtful claim shown at once made repair's reads count as readers', so one reader's fetch caused spare copies (R14). By calculation, it would also read 100 MB/s in an overfull fleet after a raid.

**Left.** Newcomers are left out until they settle, since most of their blocks are rightly elsewhere. A stripe whose every column is parked is found only by a read. And a holder takes a block only if two operators admit to having it, or 16 columns of its stripe, so liars with nine columns can still deny them. The fix of the publish itself is what stops that.
