# Cancelling a move of a large slot to three new servers is overtaken for lack of memory

- Row: H9
- State: open
- Found by: an independent tester
- Cost: none

One slot took 55% of its servers' memory, and was being moved with `--new-backups`. The move was cancelled after 3 MB had been rewritten. With no fault, it ended as
`overtaken: s5 has run out of memory`, and the slot went to other servers. With disks, some servers filled up, and the slot was not at rest 30 s later. No data was lost.

By reading, every donor of the changes is incomplete and has no horizon, so `BulkPuller::AdmitBesideOldCopy` takes its sweep for one of the whole slot, and puts it off.
With disks the old copy is not absorbed either, since no member is complete. This is a case that [the catch-up in place](bug-catching-up-a-large-slot-fills-the-server.md) does not cover.

We tried counting a sweep as one of only the changes if the old copy reaches as far as the donor's begins. A story of a 9 MB slot without disks then passed, but real processes
were still overtaken, in one run with disks and one without. The rest of the cause was not found, and the change was dropped.

`tests/known/scripts/cancelled_move_to_new_backups_is_overtaken.py` shows it. Let such a move finish, and then move the slot back.
