# B166: one link definition with a bare name broke the links below it

**Found by** a tester of the client, a model. The first fix of [B119](b119-transcripts.md) caused it.

**How it showed.** With `[a]: LICENSE` above `[b]: https://example.org`, both links were shown as source.

**Cause.** The first line was escaped as speech, and the paragraph that it then began took in the second.

**Fix.** The source is no longer changed before it is parsed. See B119's second fix.

**Test.** `an_unused_definition_breaks_no_link`.
