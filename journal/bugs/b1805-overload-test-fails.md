# B1805: an ignored test of overload fails (open)

**Found by** a model, who ran it as the control of an [attempt on B680](b680-aimed-raids.md).

**How it shows.** With 80 readers on 45 servers of 330 KB/s, 31 fetches end within 130 s on c96b95fa. `raids::abuse::searches_do_not_feed_an_overload` demands 72.

**Cause.** Not traced. No search starts, so it is not what the test was written for. It has not been run on 0.6.
