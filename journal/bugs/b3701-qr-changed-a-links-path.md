# B3701: `qr` put a link's path into capitals

**Found by** reading the code, while adding `--link`.

**Cause.** Capitals make a smaller code, and the whole text was changed. A key means the same in either case, but a path does not. So the code led to no file, or to another whose name differs only so.

**Fix.** Only the key is changed. The test `links` compares the drawing with that of the expected text.
