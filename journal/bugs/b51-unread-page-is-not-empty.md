# B51: a repeated post added a second entry if a page could not be read

**Found by** the feeds tester and the history tester, both models. With the line dead for 200 s, or behind a courier that could not dial out, a repeat printed 2 and paid again.

**Cause.** A page that gave no answer counted as having no entries, and was not read again while the feed's pointer stayed the same.

**Fix.** A page is read, absent or unanswered. A post waits 60 s for an unanswered one, and then fails before it pays. An absent page is still passed over,
or whoever took its holders would stop the feed for good. Absent means that every try at every copy was answered "not found", which [B44](b44-couriers-that-cannot-dial-out.md) keeps apart from "unreachable".

**Cost.** While a page's holders are down and not yet dropped, the feed cannot be posted to. If both couriers lie that a page is not found, a repeat can still be added twice.

**Test.** `feeds::repeats::a_repeat_waits_or_fails_while_the_feeds_page_cannot_be_read`.
