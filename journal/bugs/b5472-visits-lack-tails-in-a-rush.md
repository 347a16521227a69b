# B5472: in a rush, a visit is often short of a tail (open)

**Found by** a model, [pushing a rush](../pushing-a-rush.md) on 60 real servers with unequal ports and plans.

**How it shows.** Visitors ran on fewer than two tails for a tenth of their wait and more, while couriers with savings had a third of their lanes free.

**Likely cause, from counts.** A visit draws a courier every 4 s, and one that is full costs that leg a beat. Couriers refused about seven circuits for each visitor. A link forgets a full courier after some turns, and a new link forgets all, as well as that there is a rush.

**Not known.** The runs were made before a visit's tail ran on when the next one fails. That may have removed most of this.

**Test.** None.
