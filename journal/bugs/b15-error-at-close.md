# B15: a folder arrived with empty and cut files

**Found by** the client tester, a model.

**How it showed.** An sshfs share filled up during a fetch. The command exited 0, and 147 of 300 files were empty or cut.

**Cause.** Each piece was written through a `File` that was then dropped. Network disks report a failed write at `close`, whose result Rust drops. The later `syncfs` does nothing on FUSE.

**Fix.** Files, folders and parts of folders all write through `saving/writer.rs`. It keeps four files open, and flushes and closes each through the handle that wrote it, with both results checked.
One `syncfs` replaces the flushes only on the local file systems that report errors to it, from Linux 5.8 on. Each file's length is checked before it is named.

Three more lost errors turned up:

- The flush of the output's folder was ignored. Now only "not supported" is, and after a real failure the name is taken back.
- An I/O error while naming a file was taken for a name that the disk refuses.
- A small folder was read back from its gathered file, unverified, before that file's writes were confirmed.

**Cost.** On network and FUSE disks, overlays, ZFS and macOS, a large folder takes one flush for each file. A small folder takes one more flush everywhere.

**Test.** The four `delivery::…_the_failure_of_each_write_close_flush_and_rename` tests. They run the unchanged SDK under `seccomp_unotify(2)`, fail each system call in turn and repeat the save.
The supervisor also keeps the books on what a real disk would hold. `strace`'s injection was rejected because it counts calls for each thread, and a hook in the product because it would not see a dropped `File`.
