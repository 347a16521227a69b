# B236: restarts of middles during a first draw make the tokens stand out

**Found by** the third tester of repair and publishing, a model. With one middle of six restarting every 4 s, and all stewards up, 2 of 18 reporters on `reader` were refused after 90 s: "would stand out". With no restarts, none of 6 was.

**A wrong guess** was that the restarts used up a draw's four circuits. In the simulator 24 of 24 draws outlasted them.

**Causes,** from a build that logged each call. The script admits couriers just before the reporters start.

1. A steward went on serving a new courier as an outsider, for up to 30 s, on the connection from before its admission. Every draw through it was refused.
2. When that ended between a round's views and its draw, the tokens were drawn and lacked only the views. The retry for those counted the draw's failures as its own, and so came after 2 to 8 minutes, not 3 s.

**Fix.** A steward ends an outsider's connection once that server is admitted, as servers do. The wallet counts its failures anew once the draw is done.

**Tests.** `absences::a_courier_that_called_as_an_outsider_carries_draws_as_soon_as_it_is_admitted` and `a_first_draw_that_was_hard_to_begin_soon_asks_for_the_views_that_it_missed`.
