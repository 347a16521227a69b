# B216: a shrunk store did not open if its header's flush had failed

**Found by** the second operators tester, a model, with an injected error, and the old page put back to stand for a restart.

**Cause.** The file was cut to the size in the cached header. The header on the device then gave more slots than the file had, and that error never tried the second header.

**Fix.** A second header at the file's very end now counts in that case. A shrink flushes it before the first, and after every block has moved. This also opens stores that the bug has already left so.

**Cost.** None. A file that was cut by accident has no header there, and is refused as before.

**Test.** `resize::a_shrunk_store_opens_although_its_first_header_is_the_old_one`.
