# B376: a ticked box whose value is "Parent" was drawn empty

**Found by** the seventh tester of the clients, a model, in a form from ReportLab.

**Cause.** Keys that lead away from a page, such as `Parent`, are not followed. But the keys in a box's list of pictures are names that the form's author chose, so that picture was never fetched.

**Fix.** Every entry of that list is followed.

**Test.** `a_ticked_box_is_drawn_whatever_its_value_is_called`.
