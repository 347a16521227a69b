# B382, B433: telling a second key's remains from a copy of the first

**Problem.** `fetch` took the whole key in a message although another, with no prefix or under 40 letters, stood beside it (B382). And initials in a quoted copy, `JD> `, shifted its pieces of 20 letters so that it passed for another key (B433).

**Fix.** Every five letters that the whole key has are blanked out of the text first, so no copy of it remains, however it is cut or quoted. Then the limits can be low: six letters after a prefix, a word of 30, or 48 letters over several words.
Names that quote lines are dropped if that makes more checksums hold, so such a key, pass or address also works alone.

**What failed.** One low limit for all letters took a Nostr address in a signature for a key. Links, mail addresses, and words with a Bech32 checksum of their own are now left out.
Asking that a word be wholly foreign missed a key's last line, since small files share the letters for their lengths.

A model tester then had `fetch` pass over 76 and 143 letters of another key in a mail address and a link, and a whole key with "1" for "l" and "o" for "0", as read from a photo. A link with 64 letters of data now counts, and so do 100 letters once those two are put right.

**Left.** A shorter remnant with no prefix cannot be told from an id. A bare random id of 30 small letters and digits is taken for one about 3 times in 100, by calculation; the error then says to paste the key alone (B530).

**Tests.** `keys::no_remnant_of_another_key_is_passed_over`, `what_else_a_mail_holds_is_no_other_key` and `a_key_that_is_quoted_with_a_name_is_whole`.
