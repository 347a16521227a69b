# B2443: a sign with no width split a Hindi word

**Found by** a tester, a model, who compared searches with what files hold. 0.6 has it too. कंपनी was indexed as two words.

**Cause.** The sign is drawn a step back, and the gap to the next letter was measured from it. Only Hebrew's and Arabic's signs were known.

**Fix.** Any other combining sign with no width becomes part of the letter that it stands on, as TeX's accents do.

**Test.** `saved::printed::b2443_…`, seen to fail without the fix.
