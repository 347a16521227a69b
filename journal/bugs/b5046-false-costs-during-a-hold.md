# B5046: costs and times ignore a hold (open)

**Found by** three model testers. The page's cost is 13 to 100 times too low during a hold. Its offer and the summary give false times, and Stop does not mention it.

**Cause, from reading.** Each place works them out from the client's own lane, and some from the size before compression.

**To try.** Have one place that knows the lane in use, a hold to come, the stored size and the progress. No fix has been tried.

**Test.** None.
