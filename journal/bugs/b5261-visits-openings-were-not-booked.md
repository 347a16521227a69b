# B5261: visits' openings were not booked

**Found by** a model, reading the relays' frames for more bugs of B5021's kind.

**Cause.** A visit's link opens at up to 2.6 times its loan, for 4 or 12 s. Nothing counted that, so a stranger that kept opening new links could take a guard far past its `bandwidth`.
A link that had lost its loan also padded for three more ticks.

**Fix.** A link's loan covers its opening beat while that lasts, and others give way to it as to a new link, a greedy address first. A refused link with no running leg is no longer padded.

**What failed.** A count of openings beside the loans, which all room was reduced by. It made the plan for the next mark end honest visits, though the openings would be over by then. And it fell only on a link's next tick, so a burst of new links could have ended every visit.

**Cost.** In a sudden rush, a nearly full guard grants lower steps a little sooner.

**Left (B5262).** A link's first batch leaves at once, and a guard refuses no visit. So a stranger that hangs up after each first batch gets up to 36 KB for a handshake, beyond any loan.

**Test.** `visits::greedy_legs::b5261_…`.
