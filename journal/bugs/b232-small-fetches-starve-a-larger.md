# B232: a stream of small fetches starved a larger one

**Found by** the third repair tester, a model. Beside 24 shells that fetched memos, a file of 150 KB neither came nor failed. B160's fix caused it.

**Cause.** Smaller fetches always went first, however long another had waited.

**Tried first, and undone.** A fetch went first once it had been passed over for one turn for each waiting flow, and 16 more. The file then came in 111 to 125 s.
But a check beside many large fetches missed its 20 s in `feeds::starved::news_a_check_and_a_publish_get_through_beside_many_fetches`. We guess that the large fetches all became overdue together.

**Fix.** After every four turns, the next goes to the fetch that has waited longest, whatever its size. A new fetch waits from when it came, so a stream of new ones cannot take those turns too.
Checks, news and publishes stay ahead of all fetches. The tester's file now comes in 127 to 145 s, in three runs of three, which is about its even share.

**Cost.** A small fetch beside large ones gives them one turn in five.

**Test.** `transfer::slow_lanes::a_stream_of_small_fetches_does_not_starve_a_larger_one`, which fails without the fix. B160's test and the one above are unchanged.
