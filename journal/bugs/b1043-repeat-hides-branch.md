# B1043: after a fork, a repeat hid the other branch

**Found by** a model tester, on real processes.

**How it showed.** A new follower lacked a confirmed entry, and showed the feed as up to date.

**Cause.** A repeat's notice merges branches in its pointer, but `is_whole` looked only at the page. A follower also joined headlines to any entry with the number before them.

**Fix.** Headlines are not whole while the pointer merges anything. They carry a hash of the page's earlier entries, which the follower compares with its own. A notice that 0.6 left is known for a repeat by its newest headline's older edition, and is looked up.

**Cost.** Six bytes before padding. One lookup for each repeat, and for each notice from 0.6 whose headlines overlap nothing that the follower has.

**Turned down.** Asking for an overlap always: a feed that posts once a day would be looked up at every post. A mark of only the entry before: a repeat can put one entry under one number on both branches.

**Test.** `feeds::headlines_pass_for_whole_only_…` in the format's tests, and `feeds::desks`.
