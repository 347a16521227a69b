# B2523: fetches keep out a story that the lane cannot carry in 30 s (open)

**Found by** the model that fixed [B2121](b2121-large-story-behind-fetches.md), of which it is the rest.

**How it shows.** On `reader` with no visit, a story of 1.1 MB is not ready after 200 s beside a fetch.

**Cause.** [K27](k27-stories-behind-fetches.md) gives such a story only the place of padding. With a share, a few of them would halve every fetch for up to half an hour each. Nothing else was tried.

**Test.** `feeds::starved::known_bug_b2523_…`.
