# B56: a kill lost ten minutes of stories, and a full disk deleted them

**Found by** the page tester, a model, and listed before as K49. Stories that had been ready for three minutes were gone after a kill.

**Cause.** The timer for saves doubled up to ten minutes. And when the follows did not fit on the disk, the file of stories was cut from its end, whatever lay there.

**Fix.** The timer stays at 10 s. Past 256 KiB of follows, about a thousand entries, it grows by a second for each 32 KiB, up to ten minutes. A full disk gets only the pages after the last story.

**What is left.** A kill still loses what came since the last save. Saving when a story arrives would put an edition's time on the disk, which ties the home to a feed (R21).
Writing only after a change, and otherwise touching the file, leaks the same through its time of birth.
A follow before the passphrase is still not kept if version 0.3 wrote the file last, which has no public key. `follow` says so.

**Cost.** A client that keeps follows writes up to 2.8 GB a day, where it wrote 40 MB. On a full disk whose file of stories is full too, a new follow is reported as not saved.

**Tests.** End to end, `keeping::a_client_that_has_run_for_long_still_saves_every_few_seconds`. In the SDK, `a_full_disk_takes_only_pages_that_hold_no_story`.
What is left is shown by `known_bug_b56_…` and `known_bug_k49_…`, beside the first.

## Second fix: only what is on the disk is called kept

The rule is that a kill loses only what was not yet called kept. The page said "Follows and stories are kept" of all of them, also of one that had just come, did not fit, or could not be saved.

**Fix.** The client notes which entries and stories each save has flushed. `Service::is_kept`, `kept` in `stories` and the page's "Kept" come from that, and the page's heading claims no more. Saves keep their timer (R21).
The page's Stop now saves first, and asks again if that fails. Before, it said "stopped" and the failure was only in the log.

**Cost.** A story that is not yet marked is still lost to a kill, and is fetched again. The control socket is version 5.

**Tests.** `keeping::a_story_is_called_kept_just_when_it_would_outlast_a_kill`, and the browser case `a_stop_says_that_it_cannot_save_and_a_story_says_when_it_is_kept`.
The first replaces `known_bug_b56_…`, which asked for a save on arrival. R21 forbids that.

## K49 has no fix

A follow that outlasts a stop must be on the disk, and R21 allows that only under the passphrase. Before the passphrase is given, the client knows just what the home holds, and so does whoever seizes it.
Writing what only the passphrase opens then takes a public key, and 0.3's file has none: it is a salt and one AES-GCM text. So `follow` can only warn, as it does. One `keep` ends this for good.
