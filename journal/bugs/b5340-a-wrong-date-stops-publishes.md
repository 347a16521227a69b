# B5340: one steward with a wrong date stopped publishes, and `steward status` passed

**Found by** a model tester, on real processes.

**How it showed.** One steward of three was 30 days ahead or back. Every token drawn meanwhile "stood out", so publishes failed. With that steward switched off they worked.

**Cause.** Alive was taken for working. It answered probes, so it was not absent, and reporters waited for a signature that it would not give. The status compared no clocks.

**Fix.** Stewards ask each other's date every 10 s while there are reporters' passes. One that could not sign for the present or the coming period counts as down, and so becomes absent. The status fails for a clock that is over an hour from most stewards'.

The dates on lists would have needed no new call. But they can be an hour old, and a steward would have had to sign at once after a jump of its clock, which is when it should least be trusted.

**Left.** A steward on 0.8 gives no date. A server's wrong date still raises no alarm.

**Tests.** `passes::stewards::b5340_…` and `health::tests::b5340_…`.
