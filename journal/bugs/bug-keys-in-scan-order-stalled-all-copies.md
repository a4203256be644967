# Keys in the order of a scan stalled all three copies

- Row: H14
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a slot with crowded keys searches a tree for each lookup, and merges bulk data more slowly; not measured

One `SLOTLOAD` of 93,000 keys held all three members for half a second. The keys came from the start of a scan, so they shared one table of
the index. In order, they made that whole table be rebuilt after every two hundred insertions.

No table now grows much beyond 2,048 entries. At that size it is cut at its median hash, and the upper half becomes a piece, which is found
in an ordered map by its first hash. Random hashes never make a piece. Pieces follow the splits and joins of the tables, and go back into a
table that has room for them.

Shuffling the records of a write was not built, since the same order can come in many writes, and a single rebuild would still take time in
proportion to the table.

`CrowdedHashes.MakeNoLargeTable` fails without the fix. `AreAllFoundInOrderWhileTheIndexGrowsAndShrinks` checks the pieces against a sorted
list.
