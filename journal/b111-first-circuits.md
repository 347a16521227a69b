# B111: a courier can tell when a steady client started (open)

**Found by** a model that measured what [B66](b66-fast-start-by-choice.md) leaves. Only a client that has just started or woken asks for checklists. In the simulator, the first request of twelve
steady readers reached a courier 0.84 to 1.04 s after their start.

**What that gives.** By calculation, 46 clients start each second at the target, and a circuit's middle leaves 16 guards of 1,000. So a courier that works with a watcher of the reader's line is left with under one other
candidate, as in a fast start. It learns what those first circuits carry, and one of them lives for up to 30 minutes. Neither learns anything alone.

**Not fixed yet.** Delaying the checklists is not enough: a first circuit also runs as soon as it is built, where later ones wait as spares. To hide among the circuits that are built all the time,
every circuit must show the same waits and the same requests, whether it is a first one or not. That costs either seconds at each start or checklists for everyone, and was not built.

**Test.** `privacy::starts::known_bug_b111_a_courier_cannot_tell_when_a_steady_client_started`.
