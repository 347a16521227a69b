# B64: the page paid twice from an old row, and stated false costs

**Found by** a page tester, a model.

**How it showed.** Resume on an old row published a finished file again. Costs ignored running publishes. The card of unfinished publishing followed a refusal that spent nothing, and promised too much. "Full" did not mention what was spent.

**Cause.** A row did not know that its checkpoint had gone. A cost counted neither others' earmarks nor a checkpoint's lock. A checkpoint with only a header counted as unfinished work.

**Fix.** A new row replaces a stopped one of the same source, and a row whose checkpoint has gone asks for a new review. A cost takes off what running work needs, and says so if its own file is being published. The card ignores bare headers. Both texts are corrected, and a feed's secret must be a regular file.

**Cost.** The cost of a file that is being published takes ten seconds to come.

**Test.** `page::a_paused_publish_does_not_pay_again_…`, `setbacks::a_cost_allows_for_a_publish_that_is_running` and `checkpoint::tests::a_publish_that_was_refused_at_its_start_is_not_unfinished`.
