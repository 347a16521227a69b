# B5642 and B5643: a snug bar on a scan was missed, and an encrypted scan raised a false alarm

**Found by** a model tester, against B5032's fix.

**Cause.** A bar of 9 points or less held too few whole tiles of the picture's fixed grid. And an encrypted picture's stored bytes were compared with the decrypted ones that a page draws.

**Fix.** A low bar gets two rows of tiles of its own. Pictures are not matched by their bytes in a file that is found to be encrypted, which is partly checked in any case.

**Cost.** One of x-ray's properly redacted filings raises the warning again, with a margin of 0.75 or of 1.25 points. No more of the 183 ordinary PDFs do.

**Test.** The snug bar in `unshown::b5032_a_picture_that_no_page_shows_is_found`. B5643 has none.
