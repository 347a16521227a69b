# B59 and B107: a restarted or upgraded client could not publish with two stewards down

**Found by** the feeds, history and upgrade testers, all models.

**How it showed.** Every publish was refused as one that would stand out.

**Cause.** B59: the list of stewards that are down was only in memory, and takes a majority to fill. B107: a 0.3 wallet has no views, so its keys were unconfirmed.

**Fix.** The list is saved in the wallet, and a steward leaves it by answering. Batches that 0.3 drew need no confirmation, for as long as no steward's view differs from our keys.

**Cost.** Two wallet records. For the periods that 0.3 drew, a courier that drops every view keeps a false key unnoticed, as it could in 0.3. A wallet that 0.4 has rewritten has neither fact, and needs one answer from a majority.

**Test.** `absences::a_restarted_client_remembers_…` and `absences::a_home_of_version_0_3_publishes_…`.
