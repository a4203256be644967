# A cluster was not healthy while only its peers heard a server

- Row: none
- State: fixed
- Found by: the project's fault tests
- Cost: `gimbal status` takes about 1.5 s longer while such a cut lasts

[The fix for silent servers](bug-status-was-healthy-with-silent-servers.md) caused this, and it was never released. With one server cut off from the coordinators and from nothing else, the status was never healthy, though every tablet had three live copies.
`test_crash_beside_a_member_that_no_coordinator_reaches` and one case of `test_partition_ends_in_a_membership_that_works_and_stays` failed, and are unchanged.

A member now counts as running if nobody complains of it, and the other members of its tablet have been reporting for long enough to have done so. `Failure.AServerThatOnlyItsPeersHearIsHealthyUntilTheyDoNot` shows it too.

An independent model tester broke the first version in two ways. One member could vouch for two others that were also cut off from each other, so the status was healthy while their tablets served nothing
(`Failure.NobodyVouchesForTwoUnheardMembersOfOneTablet`). And peers that lack CPU time complain later than the 300 ms that it allowed, so `gimbal status` now waits 1.5 s for a complaint.
