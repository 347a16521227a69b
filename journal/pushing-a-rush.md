# Pushing a rush until it breaks

**The question.** On real servers with the second fleet's ports and plans, what gives way first as a rush grows, at what load, and does it come back by itself?
Our one machine is shared and was fully busy, so it cannot tell a full port from a late process. Each load therefore gets a calm machine of eight cores, with a whole small fleet on it.
