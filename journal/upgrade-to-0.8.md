# What 0.7 stored and documented, on 0.8

All of it ran on one crowded machine. e2120973 has the burst of two minutes and B3802's fix, and was a development build.

| Mark | Method | Outcome |
|---|---|---|
| A loaded 0.7 network is upgraded in any order, with nothing lost | `upgrade.py --order random`, 56% full: seed 8 on 8356e046, and seed 1 on e2120973 | **Met.** No breach; 100 and 102 files and a folder were read back |
| | The same with `--overfull`, 81% full, seed 2, on e2120973 | **Met.** No breach, and 142 files. Three posts were refused as full, as the changelog warns |
| The stored networks of 0.2 to 0.7 open, and one of 0.8 is added | `stored::`, on e2120973 | **Met,** with 0.1 too |
| 0.7's documented commands work | Its 89 help pages and their 391 flags, against 8356e046's | **Met.** No command, flag, listed default or listed value has gone |
| | The README's network, and the commands in the guides' examples, on loopback, on both commits | **Met.** Each succeeded |

**Not run:** `--order changelog`, `demo`, `cargo install`, systemd itself, `bridge run`, and a real web server. Publishes had `--yes`, and stewards were founded with `--private`.

## 0.8's archive

It has all that 0.7's has, and a guard with a plan, a port and savings, a network file with a site, a dated spare copy, a bookmark, and indexes of revision 2. The savings, the spare copies and the bookmark are planted through the real code, since a fleet of twelve gives no spare copies and would save for days.
It was made at 1af2bc54. The timetable and B3802 changed nothing that is stored. The browser's kept record is not in it.

The test that makes archives is ignored, and had stopped working: at 55%, disks of 8 MiB no longer took the seed stripes. They now have 12, by the changelog's own rule.
