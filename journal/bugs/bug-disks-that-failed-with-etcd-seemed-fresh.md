# Disks that failed together with etcd seemed fresh

- Row: none
- State: partly fixed
- Found by: an independent model tester of disks
- Cost: `--auto-recover` waits for an operator if all of a tablet's disks were failing

etcd stopped and the three disks filled. Writes went on for 25 s, until a power cut. The disks ended where the notes did, so `gimbal recover` gave no warning and `--auto-recover` dropped those writes.

A failing disk is tried each second with a new file, whose name has a position beyond the last sound block. No power cut leaves such a name. The loader now reports it,
and if every disk of a slot's last epoch does, the loss counts as unknown. A bound on the age of the last note would have made `--auto-recover` wait after every long outage.

**Still open.** Disks that hang, or cannot even make an empty file, leave exactly the bytes that a power cut at that moment would, and so does etcd. Nothing can tell the two apart.
The evidence also goes if the server is started twice before the recovery; a note in etcd could keep it, which is untried.

Test: the story `disks-that-failed-as-the-notes-ended-need-an-operator`.
