# B5052: `--keep-trying` gave up, and the page never went on with a publish

**Found by** three model testers, on real processes, when the outage came first or half of the holders were down.

**Cause.** The daemon listed three errors as outages, and the page had another list, for saves alone. An edition's base was read outside the loop.

**Fix.** Each error says whether it can pass, in a match with no default. The command and the page both ask that. The base is read through outages too, and pauses between tries grow to 16 s.
A post is still not repeated by itself, since it could appear twice. "Part of the upload is gone" ends a publish too, since each further try may cost tokens.

**Tests.** `b5052_…` in `passes::outages` and in the end-to-end `outages`.
