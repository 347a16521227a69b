# B275: one steward's false count let a restored one sign any number of tokens

**Found by** the stewards' fixer, a model, in the code. It was shown only in the simulator.

**Cause.** A restored steward copies the largest count that any other reports, and would sign that many again, beyond the allowance too. With the liar's own signatures they make a majority of three (PASS9).

**Fix.** Since its restore it signs no more than the allowance, or than half of the stewards had counted.

**Cost.** If a pass was lowered, and only one other steward had counted the larger draw, the restored one signs only the lower allowance again.

**Test.** `passes::restores::one_stewards_false_count_gives_a_restored_one_no_more_to_sign`.
