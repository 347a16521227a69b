# B260: a failed closing came back at a restart and erased later posts

**Found by** a tester of the core, a model. A closing failed as half of the holders went off. Its pledges were dropped, and entries 2 and 3 were confirmed. After two holders had left and the rest restarted, the feed was closed after entry 1.

**Cause.** A dropped record stays on the disk until its page is used again. Notices and promises can tell that they are outdated, but a pledge outranks every post. The old pledges were a quorum of the smaller set of seats.

**Fix.** A pledge from the disk, or one that is over two minutes old, is void if the feed has a post that the closing had not seen. Its holder catches up before such a pledge takes effect, since it may have been away for that post. That also heals the disks that have such pledges now.

**Turned down.** Dropping every pledge at a start: one acceptor may have seen their quorum, and would later overrule the posts that the others let in. The same rule for fresh pledges: a thief could keep a closing out by posting.

**Cost.** A closing that is held up for two minutes while a post gets in must be repeated. Its owner has been told so by then.

**Test.** `feeds::holders::pledges_of_a_closing_that_failed_come_back_only_if_nothing_was_posted_since`.
