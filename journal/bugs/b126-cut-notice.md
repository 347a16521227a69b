# B126: a whole motion photo was called cut, and a cut GIF or WebP was not

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** The fix of B74 read only a JPEG's last 64 KiB, and knew two formats.

**Fix.** A tail with pairs of bytes that no JPEG's own data has is a trailer. A GIF must end in its end mark, and a WebP be as long as it says.

**Shown by** the tester's script only.

**That was not enough,** as a tester of the client, a model, found. The script still fails: a motion photo is called cut, since its video is looked for only in the last 4 KiB. The GIF is right.

**Second fix.** No window of the tail can tell. A picture that does not end in its end mark is read whole and walked from its start, which costs a second read of such a file. Test: the browser case `only_a_picture_without_its_end_is_called_cut`.
