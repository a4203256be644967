# A leaver whose disk had failed kept the last copy to itself

- Row: none
- State: fixed
- Found by: the project, in `leaving-with-no-copy-needed.md`
- Cost: none

A server that had stopped to save its copies, and whose disk then failed, stayed but answered nobody. If the other two members were lost, the tablet was
down until that disk was mended, though the data was in a running process.

Such a shard now answers seals and pulls, and the pings that list no tablet. It still takes no install and gives no promise, so its log cannot grow and what its
disk may say of it stays true. The pings of fellow members go unanswered, so the coordinator replaces it for its broken links, and needs no new kind of server.

`story/a-leaver-that-cannot-save-hands-on-the-last-copy` fails with `departure.gives_nothing` planted.
