# The proxy hid CLUSTERDOWN

- Row: P14
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a write to a lost slot that is on its way at the timeout is `UNCERTAIN` rather than `TRYAGAIN`

When all three members of a tablet were gone, the proxy's error never said `CLUSTERDOWN`, which is how an application learns that an operator must act. The map named no member, so nobody was asked,
and the text was that of whichever request had last had trouble.

The library now asks any live server about such a slot, and each request keeps its own reason. The test is `AnyServerIsAskedAboutASlotThatHasNoMember` in `src/client/maps_test.cc`.
