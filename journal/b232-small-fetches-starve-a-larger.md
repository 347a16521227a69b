# B232: a stream of small fetches starves a larger one (open)

**Found by** the third repair tester, a model. Beside 24 shells that fetched memos, a file of 150 KB neither came nor failed. B160's fix caused it.

**Cause.** Smaller fetches always go first, however long another has waited.

**Tried, and undone.** A fetch went first once it had been passed over for one turn for each waiting flow, and 16 more. The file then came in 111 to 125 s, in three runs of three, and B160's test passed.
But a check beside many large fetches missed its 20 s in `feeds::starved::news_a_check_and_a_publish_get_through_beside_many_fetches`. There was no time to find out why.
A guess: the large fetches all become overdue together. Next, try to let only one overdue fetch ahead in every few turns.

**Test.** `transfer::slow_lanes::known_bug_b232_a_stream_of_small_fetches_does_not_starve_a_larger_one`.
