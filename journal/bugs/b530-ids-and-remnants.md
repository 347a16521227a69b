# B530: ids pass for remains of a key, and some remains for ids

**Found by** a model, when a test was narrowed to keys of version 1.

**How it showed.** `fetch` took the whole key in a mail that also had the first 14 letters of another. And it refuses a mail with a key and a long ticket number.

**Cause.** Five of the stump's eight letters were in the whole key by chance, so they were blanked out. That happens once in about 25,000 stumps.

**Fix.** A stump is judged by its own letters. It is a copy only if it starts as the whole key does, or goes on with that key's end or with eight of its letters.

**The rest has no fix.** Any 30 letters of the alphabet are both a possible id and a possible piece of a key, so one and the same text would need both answers. The limits choose the refusal wherever ids are rare.

**Tests.** `no_remnant_of_another_key_is_passed_over` has today's keys again, and failed before the fix. `known_bug_b530_…` shows the rest.

## A second model reader's verdict

**No fix is possible, but GET4 is broken at both ends, so it stays a known issue.** One text cannot get two answers.
But GET4 says without exception that a key is found inside a message, and that one beside a remnant of another is refused. A ticket number defeats the first, and a third of a key the second.
