# B1345: a forged index gave false hits, and a search that did not end

**Found by** a model tester.

**How it showed.** An index named one file a million times. A word printed it 20 times, although the client had read it and found no match. A phrase gave nothing in 120 s.

**Cause.** "Does not match" was taken for "no snippet", and nothing stopped a path from coming twice.

**Fix.** A repeated path, or a result that is not in the folder when it is read, refuses the index. A file that lacks the words is left out by the command, and marked on the page.

**Options.** Refusing the index for such a file would refuse honest ones from 0.6, whose parsers read some words otherwise.

**Limit.** A result that is not read, with `--no-snippets` or over 1 MB, rests on the publisher's index.

**Test.** `an_index_that_names_a_file_twice_or_falsely_gives_no_hit`.
