# Nobody can tell a full member its changes

- Row: none
- State: open
- Found by: the simulator, in seed 700262 of `swarm-crowded-moves`
- Cost: none yet

Four moves of one range overtook each other, and clients filled the cluster. Two members completed their copies, and the third ran out of memory. The tablet then stayed at two complete copies for as long as the run lasted, and served.

**Cause.** Two other servers had complete copies from an earlier move, so the coordinator seated those. But every holder offered them only whole slots, of up to 167 KB, where about 50 KB were free.
A filler keeps every tombstone, and so can tell what has changed, but drops them when its slot is complete (`Copy::Extend`). It gets no horizon in their place. An old copy is freed only when the new one is complete, and only changes thin it.

The coordinator counts an old copy as room, and does not remember who has failed. So the seat went back and forth between those two every 1.7 s, and each turn left one more unfinished copy of the slot on that server.

`known/a-member-catches-up-after-its-replacement-has-ended` shows the first part after a pause and a crash. It keeps the lack of memory from the coordinator, so no test shows the seat going back and forth.

**No fix was built.**

| option | why not |
|---|---|
| A filler keeps its tombstones and a horizon until the tablet settles | A full server gives up its horizon, and these were full. [A full filler](bug-tombstones-outgrow-a-waiting-filler.md) also counts on freeing them. |
| Free the old copy while two members are complete | The older writes would be in two memories, so two crashes could lose what they now do not. |
| Compare a whole sweep with the old copy, and store only what differs | Sound, but it must also find the keys that the sweep does not bring. That is a new kind of sweep. |
| Do not seat a server again that has just lacked memory | It would end the changes of seat, and make no third copy. |
