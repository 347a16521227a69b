# W28: a decision needs a majority that run at the same time (open)

**Cause.** A vote counts while its steward is down, but the roster is a table that a majority sign, and a change of stewards names such tables.

**An attempt,** for changes of stewards. A backer pledged itself on the votes of stewards that are down. The first case of `passes::handovers` then broke `MajorityDecides`, which is B1061 again. It was not landed.

For other decisions nothing was built. Nodes would have to take single rows with their votes, which 0.6's cannot.
