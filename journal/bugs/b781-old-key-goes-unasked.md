# B781: `--yes` published an earlier edition's key

**Found by** a model tester of editions.

**How it showed.** A key in an article, a single file or a single zip went out with no question. It opens all that was redacted.

**Cause.** Articles were exempt, so that they could link to other stories, and only folders were searched.

**Fix.** The exemption is deleted. Every folder, file, pipe and name is searched, and only `--allow-keys-in` lets a key pass. The SDK now checks a source's name too, which only the command did.

**Turned down.** Keeping the exemption where the summary is shown: that is one line among many, and a second rule.

**Cost.** An article that links to a story needs the flag. A single document is parsed once before it goes. A document in a pipe is searched only as bytes and packed parts.

**Tests.** `no_article_file_or_pipe_lets_a_key_out_unless_it_is_named`.
