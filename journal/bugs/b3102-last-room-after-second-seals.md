# B3102: a crowd left more of the last room unused than on 0.7

**Found by** two tests of `room::rivals` on 60 servers, after second seals and the 55% limit. Files of one stripe are told "busy", the winners fill 0.89 and 0.87 of the room, and one more stripe then fits. That is K1's second kind. Nothing is lost.

**Is it new?** On four shifts of the seeds, 0.7 fails none of these 8 runs, and this code fails 2. An earlier count had 0.7's like test fail on 3 of 23. So it may be luck, or second seals may keep the winners longer. It is not settled.

**Traced** on seed 7. From 4.5 s on, nine files of one stripe give up, each with its stripe uploaded. Uploads then fill all 15 stripes that are left, so the winners are slow too, and end at 7.7 s. They had reserved 13 of the last 14. The last is promised only to a publish that is alone.

| Tried, each by itself | Runs that fail, of 8 on 60 servers | Notes |
|---|--:|---|
| Nothing | 2 | |
| Undo B3100's new tickets | Not counted | The same shares on the three seeds of the mixed test. This was our first guess |
| Let a file of one stripe reserve the last | 2 | One stripe more in 6 of 10 runs, but on seed 7 the share fell to 0.83 |
| Let a file of one stripe wait 8.5 s | 3 | Down to 0.65, most likely as waiting uploads keep the winners' room |
| Give up at once when uploads fill the room | 5 | With the last stripe allowed too, 4 |

None was kept.

## The fix

The cause was that those who wait kept their uploads, so the winners could finish only after the losers had given up.

1. **A publish that is behind abandons its uploads,** and retries no refused one. It keeps up to four in memory and sends them again if its turn comes, so a pipe can do it too.
2. **Abandoned copies keep the room contested for 8 s.** Otherwise, by reading, the line would close when the winners seal, and all who wait would rush in together.
3. **It waits until it is 6.5 s old,** not 4.5.
4. **A reservation that is refused as too large counts as behind.** Two publishes of six stripes had taken that for leave to go on.
5. **Files of one stripe may reserve the last,** if no larger one has a reservation.

On seed 7, the first three had the winners end at 3.8 s, not 7.7, and gave a share of 0.913. The last two raised it to 0.935. They were not measured apart beyond that.

| Crowd | Runs that pass | Share of the room |
|---|---|---|
| Files up to 3 MB, 60 servers | 7 of 7 | 0.913 to 0.957 |
| Files up to 20 MB, 60 servers | 7 of 7 | 0.913 to 0.957 |
| Twenty reporters on `desk` | 5 of 5 | 0.901, as 16 files fit and 17 do not |

Twelve of the first 14 seeds were fresh. Before, 2 of 8 failed.

**Cost.** "Busy" comes 2 s later, at about 7 s. A publish that gets its turn late sends up to 2 MiB twice.

**Tests.** Both cases in `room::rivals` are ordinary tests again, as on 0.7. A share of 0.913 is the least that passes, so an unlucky seed may still fail.
