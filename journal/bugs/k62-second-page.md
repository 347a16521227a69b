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

## Tried again, now that feeds merge

The page's ticket was made the same for every number, so that the repeat would find its token. The post then failed with "other content": the token is bound to the first page's stripe at its witnesses, and they must refuse a second (R22). Undone.

Merging would let the first page be announced as a branch. But it has the winner's number, so two confirmed entries would share that with no server at fault (FEED4). Followers of 0.6 refuse a page under any other number.
