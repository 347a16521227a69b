# B784: a renamed folder pays for most of the index, if files also come or go

**Found by** a model, before 0.6 was released.

**How it showed.** Most blocks changed.

**Cause.** New paths took the free numbers in order, so one more file shifted all the rest.

**Fix.** A new path first takes the number of a vanished file with the same last three names, two or one. That takes 24 more bytes of memory for each file of the base.

**Test.** `a_renamed_folder_keeps_its_numbers_when_files_also_come_and_go` in `index/tests/index.rs`.
