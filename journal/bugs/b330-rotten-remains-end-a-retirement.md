# B330: a retirement ended early if unsaved copies had rotted

**Found by** the fifth repair tester, a model.

**How it showed.** `server retire` exited 0 while saved blocks had only two other holders. Version 0.4 does it too.

**Cause.** A retirement ends when the disk has no more blocks than remains. Remains were counted by their marks, and a mark stays when its copy is found damaged or a guard's drain removes it.
The count of permanent remains had the same fault, for the seconds until it was made again.

**Fix.** Only marks whose position the disk lists are counted. Each block that has gone since the permanent remains were counted is taken off that count.
The marks themselves stay: a slot that is only set aside would otherwise come back as saved.

**Cost.** A retiring server looks each mark up in the index whenever it counts. A stale mark still counts as one slot of room, until it gives way.

**Test.** `repair::retiring::remains_that_have_gone_from_the_disk_excuse_no_saved_block`, which failed before.
