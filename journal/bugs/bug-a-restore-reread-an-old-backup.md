# A restore of several files read an old backup again for each slot

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: 24 bytes of memory for each slot of each frame

A backup of 0.1.0 has a slot's records all over the file, and the restore read everything between the first and the last. It now keeps each slot's list of frames.
In one run on a busy machine, 3.3 million keys took 8.1 s alone and 7.9 s beside a second file, where they had not ended in 30 s.
The test is `ASlotThatIsSpreadOverAFileCostsOnlyItsOwnFrames`.
