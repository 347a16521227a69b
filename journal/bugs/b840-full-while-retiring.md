# B840: a network with room was called full while many holders retired

**Found by** seeded scenarios, and traced by the reviewer of 0.6, a model. Ten nearly empty holders had signed that they had no room.

**Cause.** One number meant full, retiring and unable to write, and one sample of it was final.

**Fix.** A holder that takes no writes declines the question, and silence counts as "like the rest". Before it pays, a publish says "full" only after two samples, a second apart, among the same holders.

**Cost.** A true refusal comes a second later. Where too few holders take writes, a publish can pay first, and then hears "busy".

**Left.** The three forms of [K1](k01-last-room.md) in the last few percent of the room, and B142.

**Test.** `room::a_network_with_room_is_not_called_full_while_many_holders_retire`.
