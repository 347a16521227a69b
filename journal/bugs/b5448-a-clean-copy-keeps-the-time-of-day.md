# B5448: a clean copy kept a film's start time if it was under a day

**Found by** a model tester. It is the rest of B5035, and 0.8 does the same.

**Cause.** A start counted as a clock only from a day on, since real edits start a track late too. A recorder that counts from midnight so left the time of day.

**Fix.** No edit starts all tracks late. A pause that they share is a clock from a minute on: the check reports it, and `clean` takes it out.

**Cost.** A fragmented film that starts so late is refused, and must be converted first.

**Test.** `hidden_media::b5448_…`.
