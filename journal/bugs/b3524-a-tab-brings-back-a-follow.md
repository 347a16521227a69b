# B3524: a tab that restarts its client brings back a follow that another tab ended

**Found by** reading.

Two tabs have unlocked the same follows, and the reader unfollows a feed in the second. The first then restarts its client, for another lane or other bridges, and carries its follows over.
`Keeper` reads the vault again, and takes that for what this tab last stored. So the feed counts as newly followed here, and is stored again.

**The change.** After a restart, what the tab had stored before still counts as stored, so it is not added again. That tab shows the feed until it is reloaded. `site/keeper.test.mjs` plays both tabs on one stored vault, and fails without the change.

The vault's record also had no version. It now has one, and a later layout gets its own message.
