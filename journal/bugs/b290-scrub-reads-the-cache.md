# B290: the scrub read the system's cache

**Found by** the storage fixer, a model, by reading, and then shown in the simulator.

**How it showed.** Behind a cache with room for the whole store, three rotten blocks were still there after a whole pass of the scrub. The server gave good copies from memory, and would have found the damage only after the machine restarted.

**Cause.** The scrub used an ordinary read, and each pass kept its pages in the cache for the next. Only the watchdog's one block in 10 s came from the device.

**Fix.** The scrub drops a slot's pages before it reads them, as the watchdog does.

**Cost.** A small store now has 16 reads a second from its device during a pass, as a large one always had.

**Test.** `repair::late_losses::the_scrub_reads_the_device_and_not_the_systems_cache`, which failed before.
