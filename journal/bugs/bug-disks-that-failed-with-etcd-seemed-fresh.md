# Disks that failed together with etcd seemed fresh

- Row: J9
- State: partly fixed
- Found by: an independent model tester of disks
- Cost: a recovery takes `gimbal accept-loss` if all of a tablet's disks were failing, however briefly. Such a disk keeps all its files for as long as its server has loaded copies

etcd stopped and the three disks filled. Writes went on for 25 s, until a power cut. The disks ended where the notes did, so `gimbal recover` gave no warning and `--auto-recover` dropped those writes.

A failing disk is tried each second with a new file, whose name has a position beyond where a restarted server would go on. No power cut leaves such a name.
The loader reports the time of its copies at that file. If every disk of a slot's last epoch has failed after its copy, `gimbal recover` refuses, and `--auto-recover` waits.

The first fix only called the loss unknown, so `gimbal recover` still went on (J9). It also looked only at the last file, so a second start hid the evidence.
Now any such file counts, and none is removed until the loaded copies are gone. A field in the blocks would have needed a new file format, and a note in etcd would have raced with the removal.

Tests: the stories `disks-that-failed-as-the-notes-ended-need-an-operator` and `restarts-do-not-hide-that-the-disks-failed`.

## Disks that hang: no fix is possible

Take two histories. In one the whole site loses power at noon. In the other, at noon, the notes end and all three disks hang, or cannot even make an empty file; the servers serve on, and the power fails an hour later.
Every disk, and etcd, then holds the same bytes in both, so a recovery does the same in both. It is promised to go on in the first, and the servers are promised to serve in the second. Each way out gives up one of those:

- **A bound on the age of the last note** makes every power cut of more than seconds need `gimbal accept-loss`. Demanding that a coordinator saw the servers end does too: it sees only silence, as it would of servers that are cut off.
- **Refusing writes** while no disk takes them and no coordinator answers would make the second history impossible, at the price of an outage.

Waiting would bring none of those writes back, since no disk has them. The time as of which each slot is called whole is true in both histories.
Expected failure: `tests/open/scripts/recover_takes_disks_of_any_age_if_nobody_watched.py`.

## An alarm that never ended

The first fix's alarm, that the disk had been failing, stayed after the recovery until the server was restarted. Seed 43 of `swarm-of-disasters` waited for it in vain. It now ends when the loaded copies are gone.
