# B5326: an app with no worker published a pass that stood in a PDF

**Found by** the clients tester, a model: with no `serve_if_worker`, a PDF with a pass or an old key got a key, and so did a mail with an excluded attachment.

**Cause.** A document that was left unread for lack of a worker passed the screening like a damaged one.

**Fix.** The parser tells the two apart, and the publish stops with an error that names the call. The other way was to parse in the app's own process, as the search for packed secrets does. But a leak is a stranger's files, and the document parsers have no limit on time or memory there.

**Cost.** Where no confined worker starts, mail, PDFs and Office files cannot be published from a `Source`. That holds for the commands and the page too.

**Test.** `sdk::b5326_…`.
