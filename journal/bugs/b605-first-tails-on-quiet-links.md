# B605: on a quiet link a courier can guess a client's first tail (open)

**Found by** the game in `privacy::tails`, with 24 readers on 21 servers.

**Cause.** Until its tails are long, the long-lived circuit goes to and fro between two couriers. So a tail is likelier to be a first if none ended on its link one turn before. That clue alone scores 0.57, and no other passes 0.52.

**Tried.** Those early tails went round all six of the path's couriers. The score fell from 0.582 to 0.511, ± 0.014.
It was not kept: a publish in a link's first minute or two would show its new stripes to up to six couriers in place of two, on a network of any size. This leak needs one of a few dozen clients. Doing it only without a pass would tell the middle who has one.

**Test.** `privacy::tails::known_bug_b605_…`, with the limit of 0.55.
