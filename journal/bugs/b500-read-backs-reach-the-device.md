# B500, B501: read-backs read the system's cache

**Found by** a tester, a model: 0 of 100 read-backs of `notices` reached the device on Linux 7.3 with ext4, and 7 of 100 of blocks once another process had read the store.

**Cause.** A read-back was `fadvise(DONTNEED)` and a read. Linux caches a file in folios of up to 2 MiB, and drops only those that the range covers whole.

**Fix.** `Disk::read_device` replaces `forget_cached`, and reads through a second handle with `O_DIRECT`. It serves writes, header probes and their mending, the scrub, resizes, and the second look before a slot is dropped.
Proofs use it too. They had read the cache, so a copy that the device had lost could let another server remove its own.
The cached pages are still dropped, or a new block would be read faster than an old one. Where a filesystem has no `O_DIRECT`, the whole 2 MiB around the read is dropped.

**Shown by** `crates/store/tests/read_back.rs`, which counts `read_bytes` in `/proc/thread-self/io` after reading the whole file as a backup would. Both tests fail with the old drop and read, and pass with `O_DIRECT` or with the wider drop alone.

**Left.** A device's own cache, and systems other than Linux. A receipt for a block that was already held may still come from the cache; the scrub covers those.
