# B1910: a size with a no-break space was "not a size"

**Found by** a model tester.

**How it showed.** `500 GB`, as copied from a provider's page, was refused with advice to write `500 GB`.

**Cause.** The library knows only the space and the tab.

**Fix.** Any white space counts as a space in a volunteer's sizes and rates.

**Tests.** `any_kind_of_space_may_stand_before_a_unit`.
