# K21: a courier's timing hints at a publish on `desk` (open)

**Found by** a model tester, with [twins](../twins-on-calm-and-starved-cores.md): 0.598 between middle and courier.

**Tried.** Relays held their batches on `desk` too, as they do on faster lanes. Three runs of 300 s each way, on shared cores, scored 0.590 (0.472 to 0.704) without and 0.583 (0.479 to 0.688) with it. That shows no gain, and is too few windows to rule one out. It was not kept.

**A lead.** Both times the strongest feature was the delay of acknowledgements, and not of batches.

**Tests.** `scripts/observer/record.py --clients desk+ --activities publish` measures it. `privacy::starved::known_bug_k21_…` shows the likely mechanism: if a courier's jobs hold its processor for 15 ms, 10 of 240 batches are late during a publish, and none otherwise.
