# B380: a home from 0.4 became steady, and still recorded its visits

**Found by** the seventh tester of the clients, a model.

**Cause.** A home that has had fast starts keeps the minute of its last link, so that time on the steady lane does not pass for an absence. Version 0.4 had them unasked.

**Fix.** The record is deleted when a home from 0.4 becomes steady. From then on it is as one that always was.

**Test.** `fast_start::a_home_is_steady_until_its_user_asks_for_fast_starts`.
