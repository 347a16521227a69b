# B2641: the question for the roster held up a `pocket` reporter's feeds

**Found by** a tester of B2260's fix, a model, on real processes. That fix caused it. The longest wait for a story rose from about 30 s to 130, and to 257 with couriers on 0.6, where 184 are allowed.

**Cause.** The question keeps the link's only short-lived tail for that tail's whole life. After a refusal it took the next one too.

**Fix.** It asks once.

**Cost.** The wait of up to 130 s stays, once in each visit. One failed errand now leaves that visit without the courier's news.

**Check.** The tester's script. There is no test.
