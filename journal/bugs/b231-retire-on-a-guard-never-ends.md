# B231: `server retire` on a guard with remains never ended if one holder was full

**Found by** the third repair tester, a model. One holder of 12 had retired, and the command waited without end for 20 blocks. `server status` said that the empty network needed more room. B164's fix caused the wait.

**Cause.** A block that every holder refuses is offered to all its candidates. One that was full outranked eleven refusals.

**Fix.** A block that three holders with room have refused does not count as lacking room. It costs nothing.

**Test.** `repair::upgrade::a_guards_remains_are_stranded_although_one_holder_is_full`, which fails without the fix.
