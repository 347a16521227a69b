# B205: six downloads in the browser froze the page

**Found by** the second tester of the clients, a model. Even "Stop the client" did nothing in Chromium.

**Cause.** A browser opens six connections to one origin, and each download keeps one.

**Fix.** The page refuses a fourth download in words, and points to Save.

The tester's script expects six downloads to start, so it now ends in its set-up. The case presses Stop beside three.

**Wrong first try.** The polled count is up to a second old, so in Firefox a fourth got through. A click now asks.

**Turned down.** A second port for files would be a second origin to guard.

**Test.** The browser case `a_fourth_browser_download_is_refused_in_words`.

**Left,** as the third viewer tester, a model, found. A PDF page that is on its way keeps a connection too, so three downloads and three such tabs still freeze the page in Chromium. That has no test.
