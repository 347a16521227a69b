# TLS records are sealed and opened in place

**Problem.** A visit's MB cost servers 18 to 20 ms, against a mark of 14. A relay finds rustls's state and buffers out of its cache for every batch.

**Choice.** rustls shakes hands and derives every key, through its interface for kernel TLS. `net/src/tls/records.rs` seals and opens the records, in buffers that a thread's connections share. The bytes on the wire are the same.
