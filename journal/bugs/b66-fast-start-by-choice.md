# B66: the fast start was the default, and let a courier with a watcher name the reader

**Found by** calculation, in [fast-start-privacy](../fast-start-privacy.md#the-crowd), and listed as a bug by a model that read the earlier records. K19 and K23 are the same.

**Cause.** Key circuits begin with the link, so their courier knows the start to a second. That was documented, and left on.

**Fix.** A client is steady unless it was given `--no-steady`, which says what it gives away whenever it changes the setting. Version 0.4 wrote `steady = true` or nothing,
so a missing field now means steady, and a choice is written as `steady = false`. No new field or version was needed, and 0.4 reads both rightly.
A new field `fast_start` was the first idea, but 0.4 refuses unknown fields.

The scripts that measure or judge fast starts now ask for them: the history check, the observer, `upgrade.py` and `first_minutes.py`. The SDK's `Settings::new` was already steady.

**Cost.** A visitor's first megabyte takes about 33 s instead of 2, and the titles of ten feeds about 145 s instead of 4. Those are 0.3's figures, which had the same lane.

**Test.** `fast_start::a_home_is_steady_until_its_user_asks_for_fast_starts`, which includes a home as 0.4 left it.
