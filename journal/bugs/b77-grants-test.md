# B77: the test of grants held only on its own seed

**Found by** a model that ran the feeds' tests on fresh seeds. `feeds::grants::nor_a_post…` failed on four of five: a grant *slowed* the key or the post by over its limit of 5%.

**Cause.** Two things added up. It compared four trials with four, each of a random size. And its reporter was the network's only client. A circuit that has its links between relays to itself passes each hop with almost no wait.
A grant's feed circuits share those links, as any other client's would, and each of a post's round trips then takes about 0.1 s longer. That is the shift that [fast-start-privacy](../fast-start-privacy.md) could not explain (K23).

| Beside the reporter | Seconds to the key: granted, refused | To the post |
|---|---|---|
| Nobody (24 pairs) | 38.7, 37.7 | 81.2, 78.7 |
| Nobody, among 60 servers (16 pairs) | 39.8, 39.1 | 83.9, 80.9 |
| 24 idle readers (16 pairs) | 38.3, 38.4 | 79.5, 80.1 |

**Fix,** in the test. It runs beside 24 idle readers, with twice the trials and one size for each pair. The limit is the same, and the old shift no longer hides 3% of a real gain.

**Wrong guesses.** More trials alone still failed on one seed of eight. More servers do not help, since a guard has 16 neighbours in any network.

**What is left.** On an idle network the shift is real, so K23 stays. It is a delay, which a guard can also cause without a grant.
