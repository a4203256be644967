# Choosing heirs took quadratic time, and cost a new coordinator its term

- Row: none
- State: fixed
- Found by: the check from outside, `many-tablets` with seed 62327
- Cost: none

With 5,960 tablets, the crash of a server and the active coordinator stopped writes for 2.33 s. A second run with that seed read 2.33 s too, so it was not chance.

Two earlier faults had left nearly all tablets on the same three servers, as one range. To rank each heir, `Census::RankAsHeir` walked the rest of the tablet's range, and added up its slots.
So the three rounds of a failover took 0.6, 0.3 and 0.1 s. The first outlasted the standby's patience, which deposed the new coordinator before it had recorded anything, and began again.

The census now remembers the rest of the range, and takes each tablet off it. With 4,096 tablets in one range, the longest turn of a failover had taken 300 ms of CPU, against 27 ms in ranges of 16.
The test is `WideMap.TheOwnerOfOneLongRangeIsReplacedAsQuicklyAsThatOfShortOnes`.
