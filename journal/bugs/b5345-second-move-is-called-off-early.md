# B5345: a move that replaced another was called off 30 days after the first

**Found by** a model tester, on real processes.

**How it showed.** A move was approved on day 0, and another address on day 29. On day 31 the stewards had called that off, and dropped the server.

**Cause.** A move's date was kept by server, and not by address.

**Fix.** `records.json` also keeps the address that each date is for, and another one starts the month anew. A date from 0.8 stays as it is.

**Test.** `stewards::decisions::b5345_…`.
