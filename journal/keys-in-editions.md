# An edition may hold no file key

**Problem (B691).** An edition was searched only for its base's key, and only in its files' own bytes. The same key in a zip opened all that had been removed. So did that of a copy, or of the edition before the base.

| Option | What is wrong with it |
|---|---|
| List hashes of earlier keys in the head | Copies are made later, and the list lets a reader test whether a key is an earlier edition's |
| Open each key that is found, and compare its pieces | A leak is a stranger's data. A [planted key](bait-keys.md) would make the editor's client read what its author chose |
| Search for a head whose hash starts as its base's does, so that related keys look alike | It spends bits of the secret, needs a new rule for copies, and misses the same folder published afresh |
| **Refuse every file key, and let the editor name the files that link elsewhere** | An edition with a link needs `--allow-keys-in` or its field on the page (B783). Such a file is then not searched for the base's key either |

Only the last was built. A key is one more kind in the search for our own secrets, so it is found in all that this unpacks. Names and documents' extracted text are searched too, since Word, HTML and PDF cut a long word into runs.

The other secrets need 50 letters after their prefix. By calculation, `shelf1q` and 50 letters would turn up in 2% of random files of 250 GB, so a key needs 150.

## Without a base (B781)

A corrected folder leaks just as much when it is published afresh. But 0.5 lets an article link to other stories.

| Option | What is wrong with it |
|---|---|
| Keep hashes of this home's keys | A seized home would show what it had published |
| Refuse every key | It breaks articles |
| **Refuse a key, but in the Markdown or HTML of a folder with an index article, or as a link's target in such a file** | An article can still link to its own earlier edition. The summary names the files with keys |

A pass of its own would have parsed every document twice. So the survey looks in the bytes, the search for secrets in what is packed, and the index in the text. Only `--no-index` needs the extra pass.

**Left.** A single file, even a zip, is not searched for keys. Nor is a picture of a QR code, a locked archive, or a key that has lost its prefix. A feed's address may lead to the old edition too.
