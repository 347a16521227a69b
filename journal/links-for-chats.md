# Name the site in `network.toml`

**Problem.** A bare key does nothing when it is tapped in a chat. Only the site knew its own address, so a reporter had to put a link together by hand.

| Where the address could be | Why, or why not |
|---|---|
| A fact in the roster | Signed, and it would follow a move. But it needs a new format of the table, and every reader downloads it |
| A flag of `publish` | Each reporter would type it, and a slip sends readers to a stranger |
| **`site` in `network.toml`** | Chosen. That file is the root of trust already, and its fingerprint covers the site |

`steward export --site URL` writes it, in format 4. A client takes it with the file, and refuses a change while it runs, since it would save its own over the new one.

**Why `--link` is off.** Scripts expect a key on standard output. A link on standard error would put the key into logs that never held one. And whoever serves the site can learn what its visitors read, so sending readers there should be a choice.
**Copy link** gives an address only at a site, and then that site's own.

**A wrong guess.** At first the file alone chose the site. But readers take newer files from anyone, so [a stranger could choose it](bugs/b3820-a-newer-network-file-redirects-links.md). Now the user types the address, and the file only catches a slip.

**What is left.** A site that moves needs a new file. The page's box with a new key, and its QR code, still show the bare key.
