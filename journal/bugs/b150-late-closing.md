# B150: a cancelled `feed close --after` overruled a later, confirmed closing

**Found by** the posting tester, a model, while trying to break the fix of B80. The owner mistyped `--after 1`, cancelled, and closed again while the first courier was paused for 15 s. Two entries were then disowned for good.

**Cause.** An acceptor refused a late closing only if it had taken a post since. A later closing did not count, so the late one won a real quorum as the stricter of the two.

**Fix.** Either counts. A closing that arrives in time is not affected, so a thief cannot use this to keep the owner's out.

**Shown by** `feeds::holders::a_stricter_closing_that_was_held_up_does_not_overrule_a_later_one`.
