# B105: a 0.3 server was present for a moment after `steward admit`

**Found by** the upgrade tester, a model. The server got about 30 blocks before the stewards marked it silent.

**Cause.** `admit` listed a new server as present before anyone had asked for its version.

**Fix.** After the switch-over, `admit` asks first. A server that is old, or does not answer, starts as silent, as it does with `approve`.

**Cost.** `admit` waits up to 2 s for a server that does not answer, and that server is used only once it does.

**Left over.** A steward that still runs 0.3 lists the server as present. If it is one of a bare majority, the server is present until the third steward has asked for its version (`known_bug_b105_…`).

**Test.** `switch_over::an_old_server_that_is_admitted_after_the_switch_over_is_never_present`.

## With an old steward

One vote for *silent* cannot outweigh an old steward's *present*, in any version's tally. So a steward now refuses to admit a server that says it runs 0.3, if another lists it as present or runs 0.3 itself.
`switch_over::an_old_server_is_never_present_although_an_old_steward_admits_it` was the known-bug test. A server that is off when it is admitted cannot say, and is present until the third steward has listed it, unless it stays off (`known_bug_b105_…`).
