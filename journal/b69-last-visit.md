# B69: a client tells its guard when it was last online (open)

**Found by** the links tester, a model, who read the `Roster` frame from the memory of a guard.

**Cause.** A link begins with the versions of the lists that the client holds, so that the guard sends only what is new. A version is the time of signing.
Behind a proxy it is rounded to 64, which was meant as 64 signings and is 64 seconds.

**Not fixed yet.** Any claim that saves bytes says something about the last visit. Wider rounding would pass the tester's script and still tell.
A claim that depends only on the link's own time cannot be made by a client that has been away for longer, so a real fix sends whole lists at every link,
which takes minutes on `pocket` at full size, or fetches them through a circuit, where a courier learns the same with no address. The second is the one to try.

**Test.** `privacy::starts::known_bug_b69_a_link_does_not_say_which_roster_the_client_last_had`.
