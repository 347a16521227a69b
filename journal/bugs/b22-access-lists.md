# B22: `--force` opened a file with an access list to others

**Found by** the client tester, a model.

**How it showed.** A file that was private but for one colleague became readable to its group. A file that had been taken off its folder's default list got that list back.

**Cause.** Only the mode was compared. With a list, the group's bits are the list's mask.

**Fix.** A file that replaces another drops the list that it inherited. If the old one had a list, the new one is for its owner alone.

**Cost.** The colleague must be let in again. Only Linux's POSIX lists are seen, not those of macOS or NFSv4.

**Test.** `saving::replacing_a_file_lets_in_nobody_whom_access_lists_kept_out`.

## Second fix: NFSv4, Windows shares and NTFS under Linux

There every file has a list, so the new file gets the old one's in place of what it inherited. A change of mode can undo such a list. So if the umask asks for less, or the copy fails, the file is for its owner alone, unless the list names nobody.

It was run on ntfs-3g. NFSv4 and SMB could not be mounted, so only the unit tests in `marks.rs` cover them.

## Third fix: macOS

`macos_lists.rs` answers the same two questions as Linux's code does: has the old file a list, and can the new one's inherited list be dropped? So a file that replaces one with a list is for its owner alone there too.
Copying the list was turned down, since a copied "deny delete" could stop our own rename.

The crate `exacl` was tried first. Its build script chooses its bindings and `-lacl` by the machine that builds, so it cannot be built for macOS on Linux, as releases are. The four calls are declared by hand.

**It is type-checked, and has never run.** Its test, `b22_whom_a_list_of_macos_kept_out_stays_out`, compiles only on macOS.

**Left.** On Windows, by reading, the new file keeps its private list. Nobody is let in, and a colleague must be let in again, as on Linux.

## A second model reader's verdict

**No promise is broken, but a fix is possible, so the rest is not a limit.** By reading `windows/folder.rs`, the new file is its owner's alone, so it is never more open than the old one. The old list could be copied, as it is for NTFS under Linux.
It loses no data and gives no wrong answer, so it belongs among the lesser known issues. The fix for macOS should be listed as never run.
