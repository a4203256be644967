# The restore that `accept-loss` printed revived deleted keys in slots that had lost nothing

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: `gimbal accept-loss` takes 3 s longer for a tablet with a live member, and must then reach the servers, with their password if they have one

The three donors of a move died halfway. 20 slots said `CLUSTERDOWN`, and 20 had arrived whole and went on serving. `gimbal accept-loss`
printed a restore of all 40, after which 495 of 495 deleted keys of the sound slots were back. So [the earlier fix](bug-restore-after-a-loss-revived-deleted-keys.md) was incomplete.

A coordinator knows only how many of a tablet's slots are lost, and names the whole tablet. Before the command gives its order, it now reads an
absent key in each slot of an unavailable tablet that has a live member. The restore that it prints has the slots that said `CLUSTERDOWN`,
and those of tablets with no live member. Slots for which no server said either are listed apart, and left to the operator. The admin API still returns whole tablets.

`test_accepting_a_loss_in_a_move_names_only_the_slots_that_had_not_arrived` fails without the fix.
