# Where a reader's time goes, among 3,000 servers

**The question for many machines.** Every wait so far was measured among 60 servers, where each courier has every holder warm and each pair of relays already has a link.
With [3,000 on one machine](three-thousand-servers.md) its 32 cores were full, so those waits meant nothing. What does a default visitor wait among 3,000 servers that each have processor time to spare, and which part of it is ours?

The smallest set that answers it has 60 machines of three cores, with 50 servers each. More servers on a machine would share one tunnel's thread, and more of a leg's hops would skip the delay.

**A second question.** That run's launches took 16 s, where 60 servers take 6, and so does the simulator with 750. Is that TCP on new links, or something of the machines' tunnels? One machine was too busy to carry 450 servers behind a delay.
Nine machines with 80 servers each leave links as cold, with no raids.
