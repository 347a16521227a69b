# B1118: with a wrong clock, no bridge behind HTTPS worked

**Found by** a model tester of links.

**How it showed.** Two days behind, a site's new certificate was not yet valid.

**Cause.** Its dates were checked by the system's clock.

**Fix.** If only a date fails, the whole check is run again at that date, but never at one before the client's newest roster. So a certificate that is known to have ended is still refused. `server check` keeps to the clock, as browsers do. A failed reading of the system's authorities is no longer kept for good.

**Turned down.** The roster's date alone: a network file is often older than the site's certificate.

**Tests.** `a_certificate_passes_under_any_clock_unless_it_ended_before_the_stewards_last_signed`.
