# B5640: a sheet's preview gave a false address for a link, or none

**Found by** a model tester of the fix for [B5042](b5042-merged-cells-and-links.md).

| How it showed | Cause | Fix |
|---|---|---|
| In `.xls`, `https://a.example/#part` showed as `part` | The library gives only the place, if there is one | We read the address. Asking the library without the place lost its last 12 letters |
| `IF(…, HYPERLINK(a), HYPERLINK(b))` showed `a` | The first call counted | Any formula but a single plain call shows whole |
| A `HYPERLINK` formula in `.xls` had no mark | Its formulas are not read | The call is found, and marked with no address |
| A link over several cells marked one | | Each cell that has words is marked |

**Left.** That formula in `.xlsb` has no mark, and a Word field's `#part` is not shown.

**Test.** `leading::b5640_…`.
