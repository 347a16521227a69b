# B236: restarts of middles during a first draw make the tokens stand out

**Found by** the third tester of repair and publishing, a model. With one middle of six restarting every 4 s, and all stewards up, 2 of 18 reporters on `reader` were refused after 90 s: "would stand out". With no restarts, none of 6 was.

**Cause.** Not established. A guess: a draw gives up after four fruitless circuits, and that is taken for a silent steward.

**Not fixed,** and it has no test. The client says that it asks again within ten minutes.
