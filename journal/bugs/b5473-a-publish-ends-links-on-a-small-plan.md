# B5473: a large publish can end links at a holder on a small plan (open)

**Found by** a model, while [setting up a rush](../pushing-a-rush.md).

**How it shows.** 32 MB were published on `desk` to a new fleet. In one run of seven, a courier with 1.2 TB, a port and full savings counted a link in `billed_links_ended`, and eight more later. It had received 49 MB in three minutes, and earned about 35. The publish succeeded.

**Likely cause, not traced.** The purse of calls pays for what calls send, and not for what they receive. Uploads then run the count of packets into debt, and a link pays for that, which it should not (R7).

**Test.** None.
