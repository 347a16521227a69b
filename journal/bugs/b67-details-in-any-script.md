# B67: files were called "checked" with a path, address or number unlisted

**Found by** the reports tester, a model, with five scripts.

| What was missed | Cause | Fix |
|---|---|---|
| `D:\My%20Documents\jroe`, `H:\HR\`, other scripts | The first folder needed three ASCII characters, and nothing was percent-decoded | Decode first, and use Unicode classes |
| `/var/home/jroe`, `/C/Users/jroe` | No letter could come before `/home` | Any prefix but a web address. A PDF's file specifications are listed as they are |
| `Jane.Roe@Example.Org`, `josé@`, `j@` | The shape's case and lengths | The same. A message's text is decoded by its charset |
| Positions, IP addresses and staff numbers | A field of unknown name needed a letter | It is shown, unless it is a count, a size, or an unlabelled number of under four digits |
| Exchange's and Google's headers | Whole prefixes were hidden | Only layout, signatures and ciphertext are |

The narrow shapes had a reason: in random bytes, the wide ones match about once a megabyte, by calculation. So a search now knows whether it has text or data of unknown layout,
and in data a match must be longer. 16 MiB of noise gives no detail. In scripts without spaces, an address ends where the script changes.

Looking for the same mistake found that `C:\Users\jroe` with no closing backslash was listed as `C:\Users\`, and that numbers in old Office properties and a PDF's information were skipped.

**What failed.** Showing every number of four digits made a 3MF model "partly checked", through a thousand coordinates. Allowing `=` in a name listed `smtp.mailfrom=jane@…`.

**Counts,** with [B68](b68-details-left-unread.md), on 1,344 test files of ExifTool, exif-samples and Apache Tika, without their fuzzing and security cases:

| | Checked | Partly | Not checked | Details listed | Missed against exiftool 12.57: checked, partly |
|---|---|---|---|---|---|
| 0.4 | 421 | 398 | 525 | 7,827 | 0, 18 |
| Now | 421 | 398 | 525 | 8,379 | 0, 17 |

**Cost.** A path that ends in a file name with a space may show the name's first word.

**Tests.** `spellings::*` in `crates/inspect`: 10 of its 11 failed before, and the other guards against noise. One older test expected `%20` in a listed path, and now expects a space.
