# B85: a wrong passphrase unlocked kept follows

**Found by** the connectors tester, a model. After `keep` read a Russian passphrase in Windows-1251, any words of the same lengths opened the follows, and the true ones in UTF-8 did not.

**Cause.** Standard input was decoded leniently, so each letter became U+FFFD.

**Fix.** The SDK refuses a new passphrase that holds U+FFFD, whoever passes it on. It also refuses one with three question marks in a row and no letter, which is what a pipe in Windows PowerShell makes of such text.

**Homes that were kept that way** still open with the same input, and are as weak as before until their passphrase is changed. `keep` says so each time, and gives the steps, which lose nothing.
Changing it unasked is not safe: the first input that opens such a home may be a mistyped one, and would lock the owner out.

**Cost.** A passphrase in a legacy encoding must be typed, or saved as UTF-8.

**Test.** End to end, `keeping::a_passphrase_that_has_lost_letters_is_refused_but_opens_what_was_kept_under_it`, with a file that version 0.4 wrote.
`known_bug_b85_…` shows that other words still open that file, which holds nothing that could tell them apart.

**Why the rest has no fix.** 0.4 derived the key from the garbled text, and the true letters reached no disk. Anyone can derive that key with a program of their own, so refusing it in ours would lock out only the owner.
