# B377: a publish paid more than its summary had said

**Found by** the seventh tester of the clients, a model. The page said that an earlier try had paid. A command then finished that try, and the page's button paid in full.

**Cause.** After the summary, only the source was checked again. The question on a terminal had the same flaw.

**Fix.** Both ask for the cost again. If it has risen, the page shows a new summary and the command fails.

**Left.** The tester saw two more cases once each, which were not tried: a row that is paused before its first byte and resumed after a command has finished it, and a second publish that starts as the first one ends.

**Test.** `page::a_publish_pays_no_more_than_its_summary_said`.
