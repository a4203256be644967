# A tag cut a collection short in an older restore

- Row: none
- State: fixed
- Found by: an independent model tester of the fixes
- Cost: 0.2.0 reads a new backup of mostly large collections at fewer places at once, so it may restore it more slowly; not measured

[The tags](bug-a-restore-lost-a-renamed-collection.md) caused this, and it was never released. 0.2.0 restored a new backup and exited with 0, but 2 of 40 collections had 3,976 of their 5,000 elements.

0.2.0 reads a file at many places by turns, and such a place may follow any last part. If a frame began with a tag, that arrived in the middle of its collection's load. It has the form of a first part, so the load began again.

The writer now keeps a tag in the frame of the part before it. It then arrives after the load has ended, and begins an empty one, which 0.2.0 abandons.
A format that 0.2.0 refuses would have closed the way back. A tag before the parts would not do either, since 0.2.0 takes a key's version from its first record.
The test is `NoFrameBeginsWithATag`.
