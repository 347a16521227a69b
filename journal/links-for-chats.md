# Name the site in `network.toml`

**Problem.** A bare key does nothing when it is tapped in a chat. Only the site knew its own address, so a reporter had to put a link together by hand.

| Where the address could be | Why, or why not |
|---|---|
| A fact in the roster | Signed, and it would follow a move. But it needs a new format of the table, and every reader downloads it |
| A flag of `publish` | Each reporter would type it, and a slip sends readers to a stranger |
| **`site` in `network.toml`** | Chosen. That file is the root of trust already, and its fingerprint covers the site |

`steward export --site URL` writes it, in format 4. A client takes it with the file, and refuses a change while it runs, since it would save its own over the new one.

**Why `--link` is off.** Scripts expect a key on standard output. A link on standard error would put the key into logs that never held one. And whoever serves the site can learn what its visitors read, so sending readers there should be a choice.
**Copy link** gives the address wherever one is known. At a mirror of the site it keeps that mirror's.

**What is left.** A site that moves needs a new file. The page's box with a new key, and its QR code, still show the bare key.
