# W27: anyone with a pass can measure the room below 4 TiB

**Found by** the review of 0.6, by a model. In 0.5 that held below 32 GiB.

**Why it stays.** A publication may have 4 TiB, and one that does not fit must hear so before it pays (R24). No errand names its sender, so a guard with a pass that asks about a size looks like a reporter who has such a file.
Asking about several sizes gives the room. Hiding it above 32 GiB would make larger publishes pay and then hear "full". The threat model states the limit.
