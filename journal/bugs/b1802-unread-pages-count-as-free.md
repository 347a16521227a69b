# B1802: a page of `notices` or `spent` that could not be read at a start was lost

**Found by** the fixer of B1000, a model, by reading.

**How it showed.** After read errors at a start, a holder never served or remembered those records again, although its disk had recovered. Later writes overwrote them.

**Cause.** `Records::open` took a read error for an empty page.

**Fix.** Such a page stays unread. Nothing is written to it, the file is not resized, and the alarm is on. The server tries it every 30 s, and merges what it finds.

**Cost.** A page that can never be read keeps the alarm on and the file at its size, until the file is deleted. Meanwhile the holder votes once it has caught up, like one with an old disk.

**Tests.** Three named `b1802_`, of the store, of notices and of spent tokens. Each fails without the fix.
