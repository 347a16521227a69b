# Spare copies by timetable

**The problem.** In a full fleet only the fifth of the stripes that were last wanted had [spare copies](spare-copies.md). 27 servers of 3,000 hid any other file (B1800), a flood of reads chose which (B1804), and a restart sent everything again.
Renewals also showed every keeper to a tap within 3 s (B683). [Four patches](bugs/b680-aimed-raids.md) had failed. The causes were that there was no room, and that givers remembered.

**The design.** Publishes stop at 55%. Givers forget their keepers. A public timetable gives each block one fresh copy every nine days, and a copy lasts 27. Keepers evict the oldest first, so "first, second and third copy" is only age.
A holder's whole state is one **bookmark** in its second header: how far it has come. Secrets, tickets, leases, renewals, decoys, `Wanted`, read counts and mending went.

## Room

| Option | Why |
|---|---|
| Raise the repair reserve to 45% | Announced, and withdrawn before it was built. Moves and drains stop at the reserve, so a network that is 70% full could no longer rebalance |
| **A third limit, for publishes alone** | Moves still fill 80%. Chosen |
| 60% | Two copies fill every slot, and any loss evicts. See the table |

It costs 31% of what a fleet could take. 800 TB needs 2,000 disks of 820 GB, not 560 (calculated).

## After a loss

A giver that has forgotten its keepers cannot tell which copies a loss took. By the timetable alone they wait up to 27 days.

| Option | Verdict |
|---|---|
| Remember for one run, as before | A tap or a memory dump shows the keepers, and a restart loses them |
| A third server keeps a note of each keeper | Exact. But one more spy's chance on each copy, and notes are lost too |
| Copies in pairs that mend each other | One spy knows both |
| Givers tell keepers to drop the old set, and give a new one | A taken giver's key erases the copies. So does a redo that starts on any loss, since the raid is that loss |
| Keepers tag copies with a secret that the stewards release when they drop one | Exact, and hides well. It needs shares at the stewards and a tag for each copy on the giver's disk. Not built: the best lead |
| **Run a round ahead** | Adds and never erases. It costs no traffic in the long run. Chosen |

Where there is room, one sure copy and three that each outlast the loss with 85% beat three sure ones: a column dies with 0.75%, against 0.93%, if the raider kills each copy with 21% (calculated).
Givers stay ahead for three rounds, or the block would later have one sure copy and two doubtful ones. It takes six hours at the target, where exact mending took about four (calculated). Losses under 4% wait for the timetable, which makes a column up to 1.5 times likelier to die than before.
In the simulator, two tenths in turn left 2 and then 27 of a full fleet's 864 blocks with no copy, and three minutes after each there were none.

`scripts/raid_odds.py`, in percent, for 100 KB / 100 MB / 4 GB. In 0.7 an old file in a full fleet was always hidden.

|Fleet|No spies|150 spies|
|---|---|---|
|40% full|0.0 / 0.0 / 0.0|0.0 / 0.0 / 0.0|
|55% full|0.0 / 0.0 / 0.0|0.0 / 0.0 / 0.0|
|60% full|0.0 / 0.0 / 0.0|0.0 / 0.1 / 1.7|
|40%, 200 holders lost, timetable alone|0.0 / 0.0 / 0.0|0.0 / 0.0 / 0.0|
|40%, 200 holders lost, a round ahead|0.0 / 0.0 / 0.0|0.0 / 0.0 / 0.0|
|55%, 200 holders lost, timetable alone|0.0 / 0.0 / 0.0|0.0 / 0.3 / 3.0|
|55%, 200 holders lost, a round ahead|0.0 / 0.0 / 0.0|0.0 / 0.1 / 2.0|
|55%, 300 holders lost, timetable alone|0.0 / 0.7 / 0.0|0.3 / 12.0 / 60.3|
|55%, 300 holders lost, a round ahead|0.0 / 0.0 / 0.0|0.0 / 9.8 / 59.0|

I expected running ahead to mend the last row. It removes the blocks with no copy, but only 1.6 copies fit, and spies pick the stripes with the most single ones. That takes more disks.

## What went wrong on the way

- **A fresh copy evicted any older one.** Keepers are drawn by points and not by free room, so tight ones churned fresh copies: 8 blocks of 864 were left with none.
- **Then only one that was a round older than itself.** A giver that came late found those gone, and 23 were left. Now it evicts any that is not its block's newest.
- **`Refill` as the sign of a lost disk.** Every new holder sends it, and any that missed a publish, which would have used up the three rounds. Givers now ask `WasEmptied`.
- **Each giver judged losses alone.** One that was wiped stayed rounds behind, and after three waves of wipes a block had no copy. With no bookmark, it now asks seven others.
- **An operator at its share replaces its own oldest copy.** A taken key could then flush the copies that it gave. It is refused instead, and the share is for each round.
- **Charging recovered copies to the rightful holder** would let liars use up a victim's share. They are charged to nobody (B3161).
- **Old copies that rank first** would block all new ones in a fleet that is over half full, where no slot is free. They give way from where givers begin, a third as fast as givers advance. With half of a full fleet upgraded two minutes before the rest, a stripe was down to copies of 20 columns at worst.

## What it costs

- A label shows its copy's round, which follows from the position. A bookmark shows when the server last ran.
- Until three days after an upgrade, older blocks have more copies than new ones, and labels of the old kind (R2). After losses of under 4% they have as many percent fewer.
- A block that is sealed as its holder restarts may be a copy short for up to 27 days, where it was half an hour (B3160). A queue on disk would show which blocks are new. Giving everything again after such a restart would double the copies in a busy fleet.

## Results

The fleet is 55% full, every holder has restarted, and the other stripes were read through six couriers. Half of the tenth are spies, and the rest is all holders of the weakest stripes (`raids::raider::b1800_…`). Each figure is one newcomer's wait, on one seed.

| Simulated servers | 100 KB | Larger |
|---|---|---|
| 600 | 18 s | 17 s for 2 MB |
| 3,000 | 21 s | **Over 60 s for 20 MB** (B3162) |

The last run takes 19 minutes and 17 GB.

`scripts/aimed_raid.py` ran once with 300 real servers, in a development build on a loaded machine. Publishes filled 54% of the slots, and a block had 2.45 spare copies. With 30 servers frozen, 100 KB came in 17 s (13 columns gone) and 20 MB in 30 s (14 columns).
An earlier run had passed with no search for the second file, probably since both raids chose one shared stripe. The script now restarts the holders before each raid, and fails without a search.
