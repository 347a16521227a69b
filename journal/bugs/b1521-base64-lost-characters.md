# B1521: base 64 that lost characters is saved as garbage

**Found by** a model tester, before 0.7.

**How it showed.** With 1 to 3 characters lost, 6 of 9 attachments were saved with wrong bytes and exit 0.

**Cause.** Padding was optional and never counted, so nearly any length passed.

**Fix.** Digits and padding must add up to a multiple of 4. Base 64 that was written without its padding is refused too, since nothing tells the two apart. The mail itself can still be saved. A loss of whole groups of four cannot be noticed.

**Test.** `base64_that_lost_up_to_three_characters_is_not_saved` in `document/tests/mail.rs`.
