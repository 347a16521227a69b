# B1502, B1505, B1506: three more ways to a direct connection in a browser

**Found by** a model tester of the fixes for B1169.

**How it showed.** Bridges were pasted into the single file, which was reloaded before it had started. Bridges were refused, and the site was reloaded. A frozen tab woke after the storage had been cleared.

**Cause.** An older choice of no bridges outlived a newer wish for some, and a tab needed the storage to learn what another had set.

**Fix.** A passphrase that brings no bridges always asks. The stored answer is withdrawn before new bridges are tried. On the site, the message to other tabs carries the lines.

With the storage cleared, a waking tab could still dial once before its page handled the message. So the worker that dials now listens for it too.

**Tests.** `tab.py check`, `nor_does_one_whose_page_is_late_with_the_news`, `after_refused_bridges_it_asks_again`, `a_tab_takes_anothers_bridges_without_the_storage`.
