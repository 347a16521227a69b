# B235: among two operators, a holder that cannot write stops tokens (open)

**Cause.** With so few operators every witness must sign, and one signs only what its disk has taken.

**An attempt.** A witness that cannot write signed from memory. The known bug's test then paid. But with both disks read-only and a restart, both witnesses signed one token for two stripes, where today neither signs the first. That trades a wait for a wrong answer, so it was not landed.
A smaller quorum would let one liar make a token pay twice. A signature that says "not saved", as notices have, would need a voucher that 0.6's holders refuse.

**Test.** `seats::known_bug_b235_…`.
