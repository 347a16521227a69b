# B1022: small stories starved a larger one

**Found by** a model tester, on real processes.

**How it showed.** Beside four busy feeds, 100 KB never came.

**Cause.** Each new circuit went to the most urgent task, and size came before age.

**Fix.** A steady circuit goes to the feed that was served longest ago, among the most urgent and all that wait with titles or an announced story. Recent stories that were there at the start join in after five minutes without a turn.

**What failed.** Equal turns for all stories under 20 minutes old: after a start, a new story no longer overtook those, and `feeds::crowd` failed.

**Test.** `feeds::starved::a_story_gets_its_turns_…`.
