# Full machines kept copies that shared a machine for good

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: Parting now takes servers' room to serve in more cases, so writes may get `OOM` during it. In a cluster filled to `OOM` it goes in small pieces, and can take about a minute at the simulator's sizes. It was not measured at larger ones.

Three machines ran two servers each, and were more than 90% full. Two servers on different machines crashed, and came back one after the other. The first was given copies of the second's tablets, which its neighbour had too,
and the second then got the mirror image. The cluster came to rest like that, with no server ready, and the crash of two machines lost 9,866 of 31,897 keys.

Parting goes past 90% of a budget only if it can end. `LevelForParting` asked whether all the missing copies fit into the room that is free now. It did not count the room that a machine gets back when its second copies leave.
It now does, and the two machines swap their copies in pieces.

The new `swarm-of-full-machines` failed 5 of its first 24 seeds without that. With it, 4 of 104 still failed, all with four machines: the two machines that lacked a tablet were full, and the room was on the two that had it.
`ClearTheWayToPart` now moves backups' copies of other tablets from the former to the latter, one step at a time, if the machines have the memory for three copies of everything. Seeds 72, 75, 94 and 97 fail without it. With both, 200 seeds passed.

We did not try to keep the copies from sharing in the first place. When the first server returns, nobody knows that the second will, and a third copy beside the second is better than none.
The copies therefore still share a machine until the swap has ended, and the status says so.
