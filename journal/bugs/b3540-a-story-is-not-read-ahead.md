# B3540: not reading ahead in a story hints at a follower (open)

**Found by** reading. No game scores it.

`open_to_read` reads ahead for a stranger, and never in a story of a followed feed (R21). A story that has arrived causes no read at all. But if one is opened before it has arrived, its couriers see the head asked for without the rest. That hints that the reader follows the feed, against R20.
