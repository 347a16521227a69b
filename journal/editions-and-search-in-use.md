# Editions and search in use

Folders were published on test networks of 12 servers: 3,138 entries with odd names and sizes, 6,959 files of real documents, and 31 files made to be hard to search.

| Bug | What was seen | What was done |
|---|---|---|
| B690 | Every `search` with a hit printed one line and exited 2 | The client took a hit for its last reply |
| B691 | After `publish . > first.key`, a file was deleted and `publish --base first.key .` was run. The edition held `first.key`, which listed the deleted file | An edition reads its files once more, for its base's key |
| B692 | A text that mentions a charset, and has its first UTF-8 after 8 KiB, was garbled. So was HTML with long styles in a mail | The first bytes outside ASCII decide, wherever they are |
| B693 | An attachment in Latin-1 that was called UTF-8, or in UTF-8 that was called ASCII, was garbled and counted as indexed | Such attachments keep their bytes |
| B694 | A memo that starts `From: Minister`, with no ending to its name, was read as mail, and its `Re:` line was not indexed | A sender shows mail only with an `@` |
| B695 | Thai and Khmer queries missed across a zero-width space | It is dropped after an unspaced letter |
| B696 | A post with `--copies 3` of an edition was quoted at 7.5 MiB, and of the same folder without a base at 18.5 | A tree's copy is priced from its pieces' lengths, not its count of stacks |

B697 to B699 were [mended later](silent-misses.md).

## Options

For B691, skipping the file that `--base` names would miss a copy of it, and the page, where the key is pasted. Refusing every file key would refuse articles that link to other stories.
So only the base's key is looked for. A still older edition's key cannot be told from another story's.

For B696, laying the copy out would be exact, but would fetch the whole story just to price it. Packing its pieces' lengths needs only the index, and may ask for a stripe or two too many.

Joining Chinese and Japanese across line breaks would find wrapped words, but also join the rows of a list into false matches.

## Figures

The real documents, 75 MiB on disk, cost 25 MiB with their index, also when the command and the client were killed after 11 MiB. Each edition built on the one before:

| Change | Cost |
|---|---|
| One small file changed | 0.5 MiB |
| One page of text added, and one small file excluded | 2.5 MiB |
| The folder of mail, 27 MiB, renamed | 6 MiB |
| `--no-index` | 0.5 MiB |

200 words and phrases in ten languages had 8,160 literal matches in 2,046 text files. Search missed none, and each further hit had the same letters once case, marks and gaps were dropped.
