# B5341: after a home is restored, a redacted file's key can confirm what was taken out (open)

**Found by** a model tester, on real processes. A backup was made during a publish, which went further and was stopped. A name that had gone up was blanked, the home restored, and the publish repeated. With the new key and the holders' disks, four guesses confirmed the name.

**Cause, from reading.** A checkpoint is taken for the whole list of what was sent, and nothing tells a restored one from the latest. A file's key gives its salt away. A folder's does not.

**To try.** Note the whole source's hash before the first upload, and start afresh if both that and the checkpoint file's identity have changed. A rolled-back snapshot would still pass. Giving each piece of a file its own salt, as a tree has, would end it, but is a new format. No fix has been tried.

**Test.** `passes::paying::changes::known_bug_b5341_…`.
