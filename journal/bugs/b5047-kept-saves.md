# B5047: kept saves lost progress, came twice or could not be deleted

**Found by** a model tester of 0.8, at the site.

| How it showed | Cause | Fix |
|---|---|---|
| A passphrase at 29 of 40 MB kept nothing of the 29 | Earlier bytes had gone to the saver | The saver gives them back. The cursor says where the content lies among them, so a folder's zip works too |
| Two tabs fetched one file twice | Each listed it under a random id | A record's name follows from its link, by HKDF under the passphrase's key. Other tabs list it, and take it over when asked or when its lock is free |
| With storage full, Cancel deleted nothing | Deleting first rewrote the vault | Each save has its own record, which goes in one transaction with its parts |
| After **Delete what is kept**, a save began again silently, and other tabs still said "kept" | Nobody read the vault unless follows changed | Each tab reads it every 5 s. The dialog says that kept saves end, and they do |
| A locked tab then took any passphrase | Unlocking made a vault if there was none | Only a passphrase that was typed twice makes one |
| A refused download cost the whole file | The blob was let go after 10 s | One that fits in memory is held until its row is cleared, within 128 MiB for all rows |

**Turned down.** Sealing every save's parts under a key in memory would make a late passphrase trivial, but the site stores nothing unasked. Keeping a finished save's parts would let a large download be repeated, but they show its size within a quarter, to whoever finds the device.

**Cost.** The vault's format is 2. One of 0.8 is moved over at its first unlocking, and 0.8 cannot open it afterwards. Of two old records for one file, the one with more parts stays, which may be behind by up to a step of the padding. A finished file holds its memory for longer, and a phone's browser may page that to its disk.

**Left.** B5580: a refused download of over 128 MiB is fetched again. A pause is not kept: a kept save goes on after unlocking, as before.

**Tests.** `scripts/browsing/kept_saves.py`, with `known_bug_b5580_…`, and three in `keeper.test.mjs`.
