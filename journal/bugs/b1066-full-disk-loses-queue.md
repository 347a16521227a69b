# B1066: a first start with a full disk lost a steward's queue

**Found by** the operators' tester, a model. The start failed for lack of room, and the next had no applications.

**Cause.** A new file of records was made empty, and then appended to. The empty file was taken for a finished migration.

**Fix.** `Saved::add` writes a new file whole, with its first records. That also serves the journal, the ledger and the wallet. The old queue is read again if 0.6 left the file empty or cut short.

**Tests.** `catching_up::a_new_file_of_records_is_whole_or_absent_…` and `the_queue_and_the_days_of_an_older_folder_are_read`.
