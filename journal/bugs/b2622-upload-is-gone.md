# B2622: with a tenth down beside one operator's couriers, a publish hears "part of the upload is gone" (open)

**Found by** a tester, a model, on real processes: 40 servers, with 17 couriers of one operator and 6 middles, of which 4 were killed. A client that started after the fault could publish. 0.6 failed one run of two, with another message.

**Likely cause,** by reading. Two fifths of the blocks have only that operator's copy left, so the seals of randomizers that the client had in stock are refused.

**Not traced, and not tried.** It has no test.
