# B5473: blocks that a courier receives can end its links, on a small plan (open)

**Found by** a model, [pushing a rush](../pushing-a-rush.md).

**How it shows.** In one run of seven, a courier with 1.2 TB, a port and full savings counted 40 in `billed_links_ended`: one during a large publish, and the rest in the rush. It had sent 110 MB and received 290, and carried no circuit for minutes. No fetch failed.

**Likely cause, from those counts.** The purse of calls pays for what calls send, and not for what they receive, such as the three blocks behind each read. That runs the count of packets into debt, and links end for it, though they should not follow reads (R7).
B5025's fix sends more visits to such couriers. This one had just started, so its calls had saved nothing.

**To try.** Have only links' own debts end a link, and hold calls back sooner.

**Test.** None.
