# B5046: costs and times ignored a hold

**Found by** three model testers of 0.8.

**How it showed.** During a hold the cost card was 13 to 100 times too low, and a publish's summary said 3,000 s for what took 33. A file that compresses was offered a hold "for 6 hours" and came in 3 minutes. Stop said nothing of the hold.

**Cause.** Each place had its own sum, from the client's own lane and the file's full size.

**Fix.** On the page, `waits.js` has the lane in use, the measured speed and the bytes still to come. A save expects the same share of a coming hold as it gets of its lane now. For a publish, `summary/src/pace.rs` counts the hold from its beginning to its end. `client hold` prices the hold that is on, not the one that was asked for. Stop, and a change of lane at the site, warn of a hold. Agreeing to one on a file's card begins the save, but for a film, which the reader may only want to play.

**Cost.** `summarise` and `write_json` take a `Pace` in the place of a lane. For one file of a folder the stored size is not known, so its offer goes only after 15 s of a speed that shows compression.

**Tests.** `pace::tests::b5046_…`, and `scripts/browsing/costs.py`. That makes up the client's word on the hold, since a real one may begin only after ten minutes.
