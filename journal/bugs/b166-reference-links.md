# B166: a link definition with a bare name breaks those below it (open)

**Found by** a tester of the client, a model. The fix of [B119](b119-transcripts.md) caused it: `[a]: LICENSE` is escaped as speech, and starts a paragraph that takes in the next definitions.
Their text stays visible, where B119 lost text, so that fix stays. A definition that a link uses should never be escaped. It has no test.
