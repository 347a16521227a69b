# B1582: beside retiring holders, a publish paid and then heard "full"

**Found by** a model tester of the fix for B840.

**How it showed.** A file that could not fit spent 29 tokens. On 0.6 it spent none.

**Cause.** That fix made such holders silent, and silence is credited with the room of the rest.

**Fix.** They sign a third answer, "closed". It adds no room, and does not count as a sign that the ring is filling. 0.6 reads it as no room.

**Tests.** `retiring_holders_are_not_credited_with_room`.
It fails if such holders are silent again.
