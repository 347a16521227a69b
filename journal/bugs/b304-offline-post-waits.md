# B304: a post through a client that was started offline waited 60 s

**Found by** a tester of the clients, a model, as a lead.

**Cause.** Fetches and publishes know that no circuit will come then, and posts did not.

**Fix.** The client refuses the commands that post or close at once, and says how it was started.

**Test.** `keeping::a_client_that_was_started_offline_refuses_a_post_in_words`.
