# B2261: a pattern that fits nothing can stop a publish (narrowed, open)

**Found by** a model that reviewed changed tests: `b1730_…` had swapped its harmless `Олег.txt` for `Oleg.txt`.

**Cause.** A zip does not say which code page its names are in. Trying a list of them let files out (B1940), so any such name stopped every bare pattern with letters outside ASCII.

**Fix, in part.** Each such letter of the pattern now stands for any letter's bytes, and the rest must fit. Beside `Иван.txt` in code page 866, `Олег.pdf`, `Müller.txt` and `Владимир*` pass. `?` and classes are tried so too, since a letter of two bytes was listed as two.

**Left.** `Олег.txt` is still refused there. Four unknown bytes can be any four letters in some code page, and only a closed list could say otherwise. A needless refusal, whose error gives the way on, is better than a file that goes out.

**Tests.** `excluding::b2261_…` and `known_bug_b2261_…`.
