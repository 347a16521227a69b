# B4061: handing on is a faint sign of who keeps a block (open)

**Found by** reading [B3802's fix](b3802-some-blocks-are-a-spare-copy-short.md). It was not reproduced or scored.

**Cause.** The ledger counts claims, so that no answer shows that another has given a block (C5). But `trim` returns a copy only when its last claim ends, and only then is it offered to others.
So a spy can give a keeper a block under its second newest round. When that claim is pushed out, the keeper offers the block unless it also has the newest copy.

**Why it is faint.** The keeper must have no older claim left, which takes a disk of over 60%. The offer goes to one random holder, or a few, so spies miss most. Seeing one only rules that keeper out.

**Also.** The next keeper counts the copy against the former keeper's operator. So invented blocks that are handed on use an honest operator's share (C8), at one copy for each saved block that pushes one out.

**Not fixed.** [The manual](../../docs/reference/spare-copies.md#what-defeats-them) and the known issues state it.
