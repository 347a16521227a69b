# K45: a steward who signs both sides can split the chain

**Found by** the developers, models, when they designed the chain. **It is open.** `known_bug_k45_a_steward_who_signs_both_sides_does_not_split_the_chain` shows it.

Two majorities of three stewards may share only one, and the two others need never hear of each other. If that one signs both rival changes, each side sees just what it would see in an honest run with the third steward down.
So no rule can refuse it and still replace a lost key with two of three, which is what changes are for. Surviving one liar takes three of four. It needs honest stewards who back rival changes, which the guide tells them not to do.

## An honest steward can forget

A steward saves its signature before it shows it, and a restored one gets it back from the servers. But two stewards who are cut off from everyone can sign a change. If one then loses its disk and the other is down,
nothing that runs knows of it, and the restored one signs a rival if its operator asks. `known_bug_k45_a_restored_steward_signs_no_rival_of_a_change_that_it_signed_while_cut_off` shows it.

Waiting for the other signer would block the replacement of a lost key for ever. Signing only once most servers hold the vote would work, but no stolen key could then be replaced while half of the servers are down,
as in a raid. That is the likelier case, so neither was built.

## One server is enough

The choice above was not the only one. A server passes on all that it holds, so the votes need only reach one server, or every steward.

**Fix** (`steward/voting.rs`). A steward signs only after a probe has given the votes that call for it to one of those. A restored steward then finds its vote among a majority's, and that binds it as a signature does.

**Cost.** A change takes a second longer. With a steward down and no server in reach it waits, unless the roster is empty. A raid that leaves one server does not hold it up.

**Test.** `succession::a_restored_steward_signs_no_rival_of_a_change_that_it_backed_while_cut_off`.

**Still open.** The chain can split if the other signer, and every server that saw the votes, are down at the restore (`known_bug_k45_a_restored_steward_signs_no_rival_although_all_who_saw_its_change_are_down`).
Nothing that runs then knows of the first change, so only refusing every change with a steward down could prevent it. A node that is out of date cannot tell a former majority's stolen keys from their owners (`known_bug_k45_former_keys_do_not_mislead_a_node_that_is_out_of_date`).

## One server was too few

"Only refusing every change" was wrong. One server down is an ordinary fault, and the votes can be sent further than such a fault reaches.

**Fix.** They must reach every steward, or over a tenth of the admitted servers. A steward pledges itself only while so many answer, so that it can still revoke the lost ones first.

**Cost.** With a steward down and nine tenths of the servers out of reach, a change waits until those are revoked.

**Test.** `a_restored_steward_splits_no_chain_while_a_tenth_of_the_servers_are_down` was the known-bug test, which now loses two servers of twelve. Any share leaves that case: the restored steward cannot hear from servers that are all down, and cannot wait for every server without giving up STEW6.
