# A salvage leaves out some elements that a copy has

- Row: 89
- State: open
- Found by: `swarm-of-disasters`, in 4 of about 5,500 fresh seeds, once [its judge looked for elements](../what-the-judges-excuse.md)
- Cost: none yet

Every write that a present disk or member has should be served or salvaged. After losses beyond two crashes, these elements of collections were neither. The seeds are of 17e76975.

| seeds | what the copies had |
|---|---|
| 9420095 | A filling copy had the head of a sorted set, and the member in one leaf. By reading, that was of the tree by order, which a salvage does not read. |
| 9418158 | A filling copy had pages of the collection, and no copy had its head. |
| 9417305, 9422351 | An old disk had the whole collection, but as last written by a write that an earlier `accept-loss` had discarded. The key is left out with its older elements. |

No fix has been tried. The first needs the salvage to take members from the other tree; the second, to make a head from the anchor page, which names the key but not its kind or expiry. In the third nothing tells the older elements from the discarded ones.

`AMemberThatOnlyTheTreeByOrderHasIsExpectedToFailToBeSalvaged` shows the first. The judge is unchanged, and counts all three as failures.
