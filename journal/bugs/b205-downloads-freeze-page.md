# B205: six downloads in the browser froze the page

**Found by** the second tester of the clients, a model. Even "Stop the client" did nothing in Chromium.

**Cause.** A browser opens six connections to one origin, and each download keeps one.

**Fix.** The page refuses a fourth download in words, and points to Save.

The tester's script expects six downloads to start, so it now ends in its set-up. The case presses Stop beside three.

**Wrong first try.** The polled count is up to a second old, so in Firefox a fourth got through. A click now asks.

**Turned down.** A second port for files would be a second origin to guard.

**Test.** The browser case `a_fourth_browser_download_is_refused_in_words`.

**Left,** as the third viewer tester, a model, found. A PDF page that is on its way keeps a connection too, so three downloads and three such tabs still freeze the page in Chromium. That has no test.

## Second fix: a waiting request gives up its connection

**Fix.** A request that may wait for the network carries a random name. After half a second the client answers "not yet" and goes on working, and the page asks again under that name (`web/src/waiting.rs`).
So any number of PDF pages, articles and look-ups take turns on the free connections. The page uses no timer for this, since a hidden tab's are slowed.

A video, picture or download cannot be told "not yet", so a sixth at once is refused.

**Cost.** A request that is cancelled between two such rounds works on for up to 10 s.

**Tests.** The browser case `requests_that_wait_for_the_network_hold_up_no_other`, and `page::files_on_their_way_leave_the_browser_a_connection`. A case that counts look-ups now leaves out those that were told "not yet".
