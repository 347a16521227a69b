# B2522: a post can cost more than its preview said (no fix)

**Found by** the model that fixed [B1840](b1840-post-fails-behind-copies.md), of which it is the rest.

**How it shows.** A post with 2 copies is priced at 4 tokens. Another machine posts with 4, and the first then pays 5, against PASS3. It says so before it pays, unless the other post came before it began. With only 4 tokens it pays one for the story's copy, and fails.

**Why no fix is possible.** Its page becomes the way to the other's, so it must have as many copies (FEED13). It could keep its own few if the notice also kept the link to the other, but a notice holds 25 keys, and the two can have 47. So it must pay more, or fail (PUB9).
The story's copies could wait for the feed's turn, but they take minutes, in which no other machine could post.

**Tests.** The two `setbacks::known_bug_b2522_…`.
