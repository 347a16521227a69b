# Ask the first holder that shakes hands

**Problem.** Among [3,000 servers](where-the-time-goes.md) nearly every read dials its holder, and [keeping all connected](warm-holders.md) collapsed.
A cold read takes four round trips. A frozen holder was given up after five to nine, and with a twentieth of them frozen, most documents meet one.

A courier now dials all three rightful holders at once, and asks only the first that answers. `courier::cold::cold_reads_among_3000_servers` measures it.
