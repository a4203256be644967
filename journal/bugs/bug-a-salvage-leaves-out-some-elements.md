# A salvage leaves out some elements that a copy has

- Row: 89
- State: partly fixed
- Found by: `swarm-of-disasters`, in 4 of about 5,500 fresh seeds, once [its judge looked for elements](../what-the-judges-excuse.md)
- Cost: a member that only the tree by order has takes two notes in the salvage file, each with its name. Not measured

Every write that a present disk or member has should be served or salvaged. After losses beyond two crashes, these elements of collections were neither. The seeds are of 17e76975.

| seeds | what the copies had |
|---|---|
| 9420095 | A filling copy had the head of a sorted set, and the member in one leaf. That was of the tree by order, which a salvage did not read. |
| 9418158 | A filling copy had pages of the collection, and no copy had its head. |
| 9417305, 9422351 | An old disk had the whole collection, but as last written by a write that an earlier `accept-loss` had discarded. The key is left out with its older elements. |

## The fix of the first

A leaf of a sorted set's tree by order has each member's name and score, which is all of it. `Patchwork` now takes from such leaves the members that the same copy's tree by name does not show.
Each is a span by itself, as of the copy's version, so it replaces an older score and says nothing of any other name. A hash's tree by order has deadlines but no values, and is still not read.

Seed 9420095 passes with it. `EitherLeafOfAMemberIsEnoughToSalvageIt` and `TheTreeByOrderGivesNewerScoresAndHidesNoOtherMember` fail without it.

## What is left

The other three seeds still fail. The judge is unchanged, and counts them as failures. `KnownIssuePagesWithoutTheirHeadAreSalvaged` shows pages without a head.

- **No copy has the head** (9418158). The tool gets the anchor and seven pages. Only the head has the kind and the expiry, and `EXPIRE` changes no page, so a head made from these would be a guess that could restore a key for ever.
  Untried: saving such pages for a restore to join with a backup's head. That needs a new kind of record in the file.
- **A discarded write last changed it** (9417305, 9422351). A void copy withholds every record above its ceiling, so that a discarded write stays discarded.
  Tried: giving the head all the same, dated at the ceiling. Both seeds still failed. In the first only the anchor and three pages were below the ceiling; in the second no record of the collection was.
  The discarded write has overwritten those records, and they do not say which elements it set. The head would also bring back a discarded expiry or rename, so the change was dropped.
