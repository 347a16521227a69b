# B1050: a closing stood by an unlisted entry, or dropped a confirmed one

**Found by** a model tester, on real processes.

**How it showed.** With a page out of reach, `feed close` gave no warning, and a follower showed that entry as disowned. A closing that raced a post left it out, and both commands succeeded.

**Cause.** Unread entries were counted by subtracting from the last number. A page that kept failing was taken not to lead anywhere. A closing did not say which state it was made for.

**Fix.** The command reports the history's gap, and any branch that it has no room for. An entry stands while a page that may lead to it is unread. A closing without `--after` names the notices that it saw, and seats refuse it if they have another. A post of the same moment wins, since closings wait 400 ms.

**Turned down.** A second look leaves a moment open. Taking the posters' turn needs a pass, and a thief could hold it.

**Cost.** A thief who posts at every moment stops a plain closing, but not one with `--after`. Seats of 0.6 do not refuse, so until they are upgraded only the client's last peek guards the race.

**Test.** `feeds::desks`, which races each closing with a post, and `feeds::closing::a_closing_of_everything_…`.
