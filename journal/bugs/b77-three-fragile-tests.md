# B77: tests that passed only on their own seeds

`SEED_SHIFT=N` now adds N to the seeds of every simulated test, so that this can be tried without changing one.

**`nine_publishes_give_nine_keys…`** checks that some errand was refused because the stewards had changed. Couriers said "busy" until the change, so that needed a new try to fall between the courier's hearing of it and the client's.
Couriers now hold an errand until the change has reached them, so one always meets it. The product was right.

**`a_stocked_desk_publishes_a_megabyte…`** had two limits of time inside the spread of correct runs. With no stock, four randomizers take 4 s and the last stripe 2 s on its one circuit. The rest was 0.6 to 1.3 s against a limit of 1 s:
picks take 0.3 s longer when both circuits have one courier. With a stock, 2 runs of 20 took 4.4 s against 3.5 s, because both stripes went on one circuit while the other was being replaced.
Neither is a fault. The test now runs twelve seeds. Half must keep the old limits, and all must keep limits that a needless download would break.
Its first replacement asked that of only one seed in six, which a second reader, a model, found looser than the old test.
