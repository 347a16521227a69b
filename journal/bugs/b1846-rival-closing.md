# B1846: a thief's rival closing disowns every entry (no fix)

**Found by** a model that compared the promises of 0.5 and 0.6. In 0.5 such a closing had no effect.

**How it shows.** After the owner has closed a feed, a thief and a lying holder spread a closing with another page. Followers mark the entries of both as disowned.

**Why no fix is possible.** Both closings have the same signature key, and the thief chooses its date. A holder that was away gets the two in either order, and so does one in the history where the other is the owner's.
Letting the first stand at each holder would have some stand by the thief's page for good. Asking who signed for which needs the last quorum, whose search [erased confirmed posts](../merging-feeds.md) (R18).

The thief gains nothing by it. FEED9 lets any holder of the secret close again with `--after 0`, which disowns every entry and needs no lying holder. So it is a limit in the threat model.

**Tests.** `feeds::closing::a_thief_cannot_make_another_page_stand_…` and `a_thiefs_closing_is_shown_to_the_owner_who_can_withdraw_it_all`.

## While a closing's page is lost

A tester, also a model, noted that a thief's rival entry then stands. A follower that has two entries under one number, and cannot read the page, holds the same whichever of them is on it. Disowning both was [B1050](b1050-closing-hides-entries.md).
Both are marked as forked, and the feed as `incomplete`.
