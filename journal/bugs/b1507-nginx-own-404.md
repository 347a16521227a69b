# B1507: nginx answers a bridge's path with its built-in page (a limit)

**Found by** a model tester of the fix for B1162.

**How it showed.** On a site with its own page for 404, a plain request for the secret path gets another page than other paths do.

**Cause.** That fix drops every error page of the site's.

**Not fixed.** The site's page would log the secret path, which is worse. Whoever has the path can confirm the bridge with a WebSocket anyway, so no promise is broken.
