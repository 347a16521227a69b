# B1132: a second tab undid "Erase that"

**Found by** a model tester of the site.

**How it showed.** Within 15 s the record of guards was back.

**Cause.** No other tab was told, and saving made a record where there was none.

**Fix.** Erasing stops the other tabs. Only a start makes a record, so a tab that hears late writes nothing.

**Tests.** `erasing_stops_the_other_tabs`.
