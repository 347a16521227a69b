# B411: a 7z that is damaged past 256 MiB of output is refused

**Found by** the eighth tester of the clients, a model. The fix of B97 caused it.

**Cause.** A 7z gives the length of its history at its end, and the search reads a stream. So past 256 MiB it cannot tell damage from a match that reaches too far back, and gives up.

**The refusal must stay.** The idea was to read the archive's last header, and let it through if its history is short. That would publish bytes that nobody searched.
To check, 300 MiB with a marker at the end were packed by `7z -mx1 -mmt4`, and eight bytes were changed at 95%. `7z t` fails, but LZMA2 starts afresh 132 bytes later, and Python's `lzma` reads the marker from there.

**Fix.** What was wrong is the error, which did not name damage as a cause. It does now. Earlier damage is still passed over, which is part of B20.

**Test.** `b411_a_7z_with_late_damage_is_not_called_free_of_secrets` replaces the expected failure, and demands its opposite.
