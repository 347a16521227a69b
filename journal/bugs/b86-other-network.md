# B86 and B95: another network's file destroyed a home's pass and paid work

**Found by** the connectors tester, a model.

**How it showed.** One start with another network's file deleted the pass, even if that start failed. A publish there took the checkpoint of a half-paid one.

**Cause.** A home keeps one of everything, and a start moved it to any network that it was given.

**Fix.** The start is refused if the home keeps a pass, tokens, follows or checkpoints. A start that replaces a damaged network file used to delete the pass too, and now keeps it.

**Cost.** A second network needs its own `--home`, or an erase first. A home whose saved network file is damaged cannot tell, and takes any.

**Test.** `homes::another_networks_file_takes_nothing_from_a_home`.
