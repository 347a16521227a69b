# B3014, B3220, B3222: in WebKit, tabs of the single file stayed connected, and erasing erased nothing

**Found by** a model tester of the site. The other two showed while it was being mended.

**How it showed.** After **Erase that**, or new bridges, another tab kept its direct links.

**Cause.** Only a message told other tabs, and WebKit passes none between local files. It was the seventh bug of this kind.

**Fix.** [One owner grants every dial](../what-tabs-share.md), from state that all tabs share.

**B3220.** WebKit gives a local page and its workers a database each. The worker stored the sealed records, and the page looked for them and erased them. So the file connected directly without asking for the passphrase that kept its bridges, and said "erased" with everything still there. The worker now does both.

**B3222.** A tab that stopped before its client had started was blank, in every browser: a style hid the reason. A stopped tab also went on showing its visit's time.

**B3223.** A short message's timer threw an unseen error if the page was locked within its five seconds. That failed `stopping_asks_and_loses_no_key` once.

**Tests.** `browsing/tabs.py`, in Chromium, Firefox and WebKitGTK, and `a_toast_that_outlasts_the_client_throws_nothing`.
