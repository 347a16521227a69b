# K62: a post that loses its turn pays for a second page (open)

Found by reading the code. It needs a post to be interrupted after its page is paid for, and another machine to post before it is repeated. No fix is possible while followers of 0.4 must read the feed.

| Design | Why it fails |
|---|---|
| Announce the first page all the same | It has its entry's number and its link to earlier entries inside. Followers refuse a page whose number is not its link's, and could not reach the winner's entry from it |
| Let the token pay for the second page | The first is stored, or may be. That is spending it twice (R22) |
| Keep the turn until the post comes back | One dead machine would stop the feed |
| Have the winner announce the stranded page first | A post that its owner cancelled would appear |

A page with no number and no link, both moved to the notice or to a later page, would do. That is a new format for followers.

**Test.** `passes::paying::setbacks::known_bug_k62_…`.
