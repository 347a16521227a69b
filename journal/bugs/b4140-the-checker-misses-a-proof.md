# B4140: P7's checker misses a proof that follows a block on the same connection (open)

**Found by** `seeds replay 1900000010` at 6705a79a: "P7 at 17.0s: server 13 dropped a block that has 2 copies". The alarm is false, and no data was at risk.

**What happened.** Temporary prints, which left the run's digest as it was, showed this. No fault had begun.

| Time | Event |
|---|---|
| before | Servers 8, 13 and 16 hold the block. 42 newcomers are admitted at 15.8 s. |
| 16.167 s | Newcomer 50 stores a fourth copy. |
| 16.449 s | Server 13 sends 50 a spare copy of another block (`Give`), and right behind it `Prove`. |
| 16.452 to 16.457 s | Three servers read the block and prove it. |
| 16.654 s | Server 13 has three checked proofs, and removes its surplus copy, as R6 allows. |
| 17.0 s | Servers 8, 16 and 50 hold the block. |

**Cause.** The checker looks once a second. It counts a copy that is new since its last look only if it saw that server being asked for a proof.
It finds those questions with `Packet::calls`, which assumes that each packet begins with a call.
Here the two calls left in packets of 16,384, 16,384 and 379 bytes. The last held the final 304 bytes of `Give` and all 75 of `Prove`, so the question was missed and 50's copy did not count.

**Since when.** Surplus removal, the calls' framing, the tap and this checker are the same at de258760, which has `Give` too. An earlier build passes this seed with another digest, so later changes only moved the timing.

**Fix, not yet applied.** Let the checker keep the unfinished end of each connection's calls, and join it to the next packet. Its rule stays the same.
With that, this seed passes with the same digest, and so do all 60 seeds from 1900000000. It still needs a test of its own, and a full run of `each_checker_catches_its_planted_bug`.
