# B3524: a tab that restarts its client brings back a follow that another tab ended (open)

**Found by** reading. It has not been reproduced.

Two tabs have unlocked the same follows, and the reader unfollows a feed in the second. The first then restarts its client, for another lane or other bridges, and carries its follows over.
`Keeper` reads the vault again, and takes that for what this tab last stored. So the feed counts as newly followed here, and is stored again.

**To try.** At a restart, compare the vault with the earlier copy first, and end the follows that have gone from it.

The vault's record also has no version, so a later layout could not be told from a wrong passphrase.
