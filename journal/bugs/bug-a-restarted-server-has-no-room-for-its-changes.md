# A restarted server has no room for its changes

- Row: none
- State: fixed
- Found by: an independent model tester of the latest fixes
- Cost: if three servers are lost during such a catch-up, the old copy is only salvaged, and not served; time not measured

A slot of 190 MB was on servers of 256M. During a restart, a quarter of its keys was deleted and a quarter overwritten. 45 s later the tablet still had two complete copies. Writes worked.

The stand-in's changes do not fit beside the loaded copy. That used to be freed after 10 s, which healed the tablet but [let two crashes lose it](bug-a-restarted-server-freed-the-third-copy.md). So c2fd27b4 stays.

**The fix.** The member [thins its old copy](../coming-back.md#thinning): it erases each record for which its new copy has a later one. Whoever may pull from the old copy has those later writes, so it stays the base of the third copy.
The tester's script then settled 1 s after the start.

| option | |
|---|---|
| Write the changes into the old copy | Not built. The new copy could then not claim them, and the old one would hold later writes than it says. |
| Thin only in memory, and take the old copy off the disk | Not built. A clean stop in the middle would lose the third copy. |
| Thin only in memory, and leave the disk as it is | Not built. A load would need the whole old copy beside the new one. |
| Log the erasures | Chosen, as an item that 0.2.0 skips. After a rollback, 0.2.0 does not know that a copy which was swept meanwhile is thinned; that matters only to `accept-loss` after three losses. |

**Tests.** `a-restarted-member-makes-room-for-its-changes` failed without the fix. The other stories of `sim/stories/catch_up_stories.cc` strike half way: two crashes, three, a shutdown and a loss of power.
`copy.forgets_that_it_was_thinned` is the planted bug.

**A leak that it caused.** A collection's pages are deleted once the store has seen its head replaced. A head that was thinned away was not there to be replaced by the fold, so the pages stayed.
Seed 28 of `swarm-crowded-moves` showed it. Thinning now lists the collection: `ACollectionWhoseHeadWasThinnedIsReviewedAfterAFold`.
