# A salvage could hide a better backup

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a restore of several files holds one slot of each in memory, and is not striped within a slot

An operator restored the salvage and then a backup, both with `--keep-newer`. Whatever the first had restored counted as newer, so the second left it, and both exited with 0.

- A new member has only the pages of a large collection that were pulled or written. Of a hash of 20,000 fields, all in the backup, 11 were left.
- A disk from before an earlier recovery is void, so all of it is salvaged. Its values then stood in place of a later backup's.
- A collection that lacked any element was filled up from all its replaced pages. A queue came back with 596 jobs that had been popped.

## The fix

A restore gives keys new versions, so only one that sees every file can compare the saved ones. `gimbal restore` now takes several files, and refuses a salvage alone unless it is told that there is no backup.
A salvage begins with each slot's cut. A backup's key from before the cut is passed over, or the one command would revive deleted keys in slots that are whole.

**Each copy is one state with holes.** So `collection::Patchwork` walks each copy's tree by itself. A leaf shows everything between the bounds that its parent gives, as of that copy's version, and a backup shows the whole range
as of its own. Each name comes from the newest source whose span has it, which makes an absence as good as a value. The salvage keeps the spans' versions in notes, so that the restore can go on with the same rule.

An emptied leaf is freed, and its span falls to a neighbour that is not rewritten, so the copy may have a hole just where the deleted element was. The parent's count shows that an older source has too many there. The surplus is
dropped if it came from a freed page, or lies at an end of a list. A backup has no page numbers, so it can still bring back a deleted field that filled a page, as it does deleted keys.

## What was rejected

- **One walk over the newest version of every page**, with counts to tell stale pages. A changed value leaves the counts as they were, so a stale leaf would have been dated by its parent, and beaten a newer backup.
- **Ignoring a backup from before the collection's id was made.** An earlier restore makes new ids, so a second loss would have kept the stump.

The first build lost the last child of every branch, because stored pages are padded. `patchwork_test.cc` found that. It checks that across a gap each field is as at the cut or as at the end, and as at the end if its write survived.
`tests/test_salvage.py` and the story `a-salvaged-queue-has-no-job-that-was-popped` have the three cases above. The disaster swarm's judge still looks only for strings in a salvage.
