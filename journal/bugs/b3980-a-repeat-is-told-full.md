# B3980: a repeated publish was told "full" for what it had already stored

**Found by** reading the room's code, after [a paid upload of 200 MB](../uploads-on-field.md) had ended with "the network is full" and no key. 0.7 has the same code.

**Cause.** A holder's restart makes its unsaved copies permanent, so their room is no longer usable. A publish allows for that by counting the stripes that it has stored.
But a repeat starts that count at zero, and adds each stripe only when it has checked it. On a real line that takes a minute, and two looks at the room take a second. So it asked for room for the whole file once more.
Every further repeat failed alike, so what had been paid was of no use until the network grew. It takes a network with less room to spare than the part that has become permanent.

**Fix.** A repeat counts from the start what its checkpoint says was sent. It no longer takes those uploads for a rival's either.

**Cost.** If those uploads have given way and the room is gone, "full" now comes while they go up again, and not at once. That is free, and ends before a stripe is made that no earlier run had made.
Uploads that are over 30 minutes old and still unsaved are counted twice, as they are within one run. So a repeat can go on, and pay, although others have taken its room meanwhile.

**Tests.** `room::remains::b3980_…` fails without the fix, with all holders restarted and with half. With no delay on the line it passed, since the check was quicker than the second look. The test after it pins the cost.
