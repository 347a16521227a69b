# B271: lowering a pass, and then a change of steward, destroyed its tokens

**Found by** the fourth operators' tester, a model. A pass was raised, drawn and set back. After one new steward its tokens stood out, and after two they were gone.

**Cause.** A steward with a new key signed old tokens only within today's allowance.

**Fix.** It also signs up to what half of the stewards had counted when it copied their counts. One steward's count would not do, since a liar could then have it sign any number. Honest homes draw no new tokens from that room.

**Cost.** One new record in `passes.ledger`.

**Left over.** A stopped pass is signed nothing, so its tokens end once a majority have new keys. Signing them again would give a thief new ones ([B357](b357-stopped-pass-and-restores.md)).

**Test.** `passes::claims::tokens_are_signed_again_although_their_pass_has_been_lowered_since`.
