# A handover waited out the promises of members that another could reach

- Row: F14
- State: fixed
- Found by: the simulator
- Cost: `Seal` and `Sealed` have one more field, in format 7. If those members are really lost, and the new owner is not the one that is left, the install comes up to 150 ms later; writes start no later

A new owner that can seal only one old member must wait 0.95 s for [its promises to the other two](../reads-outlast-a-silent-member.md#leases). In a move across two broken links that nobody had noticed, that counted from the move, and so could end over 2 s after they broke.

But recent promises show that the sealed member hears the others. So the new owner now sends their seals through it, three times at most, and it passes the answers back. An answer is a snapshot of a member that is sealed for good, so its way does not matter.
This comes from [the refused feature work](../the-refused-feature-work.md). There a connection's queue would have taken the seals for two members for repeats of each other; it now tells them apart.

A member of 0.2.0 ignores the field. As the go-between it answers again for itself, and at the far end its answer is not passed back. The handover then waits as it did.

A tablet that really loses two machines at once still stops for 0.95 s, which is within the promise.

The test is `a-move-across-two-broken-links-waits-for-no-promise`, which also catches the planted bug `seal.relay_answers_for_another`.
