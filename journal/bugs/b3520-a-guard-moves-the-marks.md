# B3520: any of a client's guards can move the marks of its hold

**Found by** reading. It has not been reproduced.

A client learns the marks from a guard's `Clock` frame. A steady link takes that frame in any mode and any number of times, and `Holds::set_marks` keeps the latest. So a warm guard's word counts too.

A guard that says "599 s since the mark" twice a second has a hold begin within a second of the user's choice. It learns when that was, which the marks are meant to hide.
The hold then also begins and ends when nobody else's does, so a courier and a watcher can name the reader as they can after a restart. R7 says that the whole network shares the marks.

**Fixed.** A link hears one `Clock`, and only while it is active. After the first word, a later one may move the marks by 2 s at most (`holds::tests::b3520_…`). The first guard can still give one false offset.
