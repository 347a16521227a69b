# A simulated year

**The problem.** Every test of copies began with a fresh fleet and ended within minutes. The gaps that testers found came from a network's life, and some show only weeks after their cause.
