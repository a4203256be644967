# The incomplete target of an earlier move counted as a copy

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: If it is the incomplete donor that is lost, one copy too many is called missing until the move ends.

This was suspected from reading, and a test reproduced it. When a second move takes a range from a target that is still filling, that target stays as a donor. `CopiesMissing` counted every live donor of a move as
complete, so after the real source had died `copies_missing` was still 0, and no alarm would have been raised.

The map does not say which donors are complete. So the loss of any donor now counts, as it already did in `ClusterMap::IsRestoring`.

`Move.AnEarlierTargetThatIsIncompleteDoesNotCountAsACopy` was seen to fail without the fix.
