# B5401: three founders that died during a step kept all others waiting for three days

**Found by** a model tester, on real processes, within minutes of the fix for B2200, which caused it.

**How it showed.** Repair ended and the status passed, but no waiting server joined.

**Cause.** A step settles only once the settled holders are heard or away. A dead one is away after three days, or after half an hour once it is replaced. Its replacements were the ones that waited.

**Fix.** A server that waits counts as a replacement.

**Cost.** While servers wait, an outage of over half an hour sends others away. They come back as new.

**Test.** `repair::steps::b5401_…`.
