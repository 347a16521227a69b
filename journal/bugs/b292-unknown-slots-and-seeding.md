# B292 and B293: two wrong messages

**Found by** two testers, both models: the first in a run, the second by reading.

**B292.** With 97 of 432 slots unread at the start, `server status` said "Disk good". Only a failed read of a listed block raised the alarm, and those slots were never listed. A holder that starts with any now raises it.
Test: `resize::slots_that_a_start_could_not_read_raise_the_disks_alarm`, which failed before.

**B293.** When publishes had taken the last room, `steward seed` gave a reporter's advice about named files. It now tells the steward to admit servers or lower `--count`. Test: `seeding::a_steward_whose_room_a_publish_has_taken_is_told_what_a_steward_can_do`.
