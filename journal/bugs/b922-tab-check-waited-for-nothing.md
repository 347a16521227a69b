# B922: the tab's check waited for nothing, and its Caddy listened everywhere

**Found by** a model reviewer.

**How it showed.** It waited for under three guards, and a visitor has one.

**Cause.** The check was not updated with the visit.

**Fix.** It waits until no guard has a client's link. Caddy binds one address.

**What went wrong.** With that address, Caddy's sockets showed to the check for the first time, and it failed now and then. I suspected the page. But the connection was Firefox's own, had been idle since the first dial, and stays only where Caddy is the site.

**Tests.** `tab.py check`.
