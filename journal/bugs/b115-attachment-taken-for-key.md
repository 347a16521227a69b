# B115: `check` found damaged keys in a mail's attachment

**Found by** the home tester, a model, while trying to break the fixes.

**Cause.** The fix of B23 counts any 100 letters of a key's alphabet as a key with no prefix. Base 64 has such a run about once in 1.5 MB.

**Fix.** Lines of base 64 in mixed case are passed over. Asking for a longer run would have missed a key that is damaged twice.

**Shown by** `keys::an_attachment_holds_no_damaged_key`.

**That was not enough,** as a tester of the client, a model, found. Base 64 in a `data:` address, in JSON or after a bare `>` still gives false damaged keys.

**Second fix.** A run of base 64 ends at any other sign, not only at a space. The same test has those cases now.

That dropped a damaged key which was joined to base 64, as the third viewer tester, a model, found. Each part between two signs is now judged by itself. Test: `a_key_that_is_joined_to_base_64_is_judged_by_itself`.
