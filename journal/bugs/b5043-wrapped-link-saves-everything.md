# B5043: a wrapped link saved the whole publication

**Found by** two model testers of 0.8, of the command-line client and of the site.

**How it showed.** A link to one file saved the whole leak, with exit status 0, once a redirect, Markdown, a raw mail or a cut had changed its `?path=(`. At the site, the address kept a link's key after another key was opened.

**Cause.** The parser knew two exact starts, and took anything else for the message around a key. The site never cleared its address.

**Fix.** The rule is turned round (`link/mangled.rs`). If what follows a key looks like the remains of a path, the link is an error. A redirect's encoding is undone, which only the site did before.
The site drops a link from its address, and from the entries that Back leads to, once that publication is closed or replaced.

**What stays.** A link that is cut at or before its `?` is a whole key, and nothing can tell.

**Cost.** A key that runs straight into the word "path" is refused.

**Tests.** `link::tests::a_link_that_was_changed_on_the_way_gives_its_file_or_an_error`, and `the_address_keeps_a_key_only_while_that_is_open` in `scripts/browsing/keeping.py`.
