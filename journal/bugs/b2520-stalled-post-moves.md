# B2520: a post that stood still moves an entry that another home had confirmed (open)

**Found by** the model that fixed [B2120](b2120-two-stranded-posts.md), from reading, and shown in the simulator.

**How it shows.** A command announces A as entry 2 and stands still, as on a sleeping laptop. Another home posts A and is told 2. A second entry 2 turns up. The first command goes on, and prints 3. Followers list A once, as 3.

**Cause.** The command knows only that it saw no confirmation itself.

**Not tried.** If it never moved an entry, a post that loses its turn to another machine through an ordinary fault would fail (PUB9). That is far likelier.

**Test.** `feeds::repeats::known_bug_b2520_…`.
