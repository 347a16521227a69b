# B5040: "Nothing new" over a retraction that was never on the screen

**Found by** two model testers of 0.8, at the local page and at the site.

**How it showed.** A story or a correction lost its mark at the next start if it came while another story was open, lay below the fold, or belonged to a feed that a second tab had followed.

**Causes.** Listing the stories marked the first 50 as seen whenever their panel was showing. And each tab wrote its snapshot over the stored one, which lost the time from which another tab's feed was new.

**Fix.** Listing marks nothing. The page names each entry whose title has been wholly in the window, with no dialog over it (`seen.js`).
A tab merges its snapshot with the stored one in the vault's one step (`feeds/merging.rs`). An entry is then new unless some tab has shown it while it was new there.
**Mark all as read** spares a correction that has not been on the screen, and then shows it.

**A wrong first rule.** "New only if new in both snapshots" fails when a tab follows a feed later: the story is old to it, although nobody has seen it. Such a tab now has no say.

**Cost.** The kept follows, which are encrypted, now tell whose titles were scrolled to. They still do not tell what was opened (R21). The format is unchanged.

**Tests.** `scripts/browsing/seeing.py`, and `feeds::keeping::merged_snapshots_keep_new_whatever_neither_reader_has_seen` in the simulator.
