# B3983: a publish with no rival was told that others had taken the room (open)

**Found by** `scripts/page.py memory 200 --noise 30`, once in about fifteen such publishes. It sent 60 MB on `newsroom` to 12 servers with room for 86. The machine had a load of 110, and its disk had been full a minute before.
The build was from before [B3980](b3980-a-repeat-is-told-full.md)'s fix. The command was not repeated, and a fresh run passed.

**Cause.** Not traced. One guess: `has_rivals` subtracts only the stripes whose stores have been answered, and `newsroom` has up to 24 more on their way. That is over a sixteenth of this room. If a stall also lets its reservation lapse, it waits for itself.

**Lead.** Count `storing` as the publish's own too, and run `room::rivals` on many seeds.
