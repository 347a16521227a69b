# B2520: a post that stood still moves an entry that another home had confirmed (fixed in part)

**Found by** the model that fixed [B2120](b2120-two-stranded-posts.md), from reading, and shown in the simulator.

**How it shows.** A command announces A as entry 2 and stands still, as on a sleeping laptop. Another home posts A and is told 2. A second entry 2 turns up. The first command goes on, and prints 3. Followers list A once, as 3.

**Cause.** The command knows only that it saw no confirmation itself.

It also went by the number alone: any entry like its own under a number that it had drafted counted as its own, even one on another home's page.

**Fix** (`post/own_work.rs`). The command remembers its pages and the editions that it announced for. It moves an entry only if every appearance has one of those editions, and no notice of another edition points at its page alone, as a repeat's does.
Otherwise it fails as unconfirmed, and the entry keeps its number.

**What is left.** A repeat publishes no page, so its only trace is its notice. Once a later post has joined the branches, that is gone. The entry then still moves, which takes five events in order: the command stands still,
its lost announcement turns up, another home repeats the post, a second lost announcement turns up with that number, and a third post is made. Two homes that post for the same edition also look like one.

| Turned down | Why |
|---|---|
| Never move | A post that loses its turn through an ordinary fault would fail (PUB9). That is far likelier |
| Move only while the command's own notice is a head | It ends the rest, but fails every post whose lost page another machine has merged, which needs only one fault |
| Let a repeat give the link a new edition | Followers would see the story's date change with each repeat |
| Record confirmations in pages | It needs a new format of feeds, and a repeat would cost a token |

**Tests.** `feeds::repeats::b2520_…` (two, and both failed first), and `known_bug_b2520_…` for the rest.

## A second model reader's verdict

**Fixes exist, and promises are broken, so the rest stays a known issue.** Two of the four above would end it, and were turned down for their cost.
One post is confirmed under two numbers, and the first is then another entry's, against FEED3 and FEED4.
