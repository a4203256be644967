# `gimbal check` missed the outage of a small tablet, and a refused repeat

- Row: W23
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: during an outage a recorder sends up to 640 more requests a second

128 slots refused everything for 10 s, and the check reported an outage of 45 ms. It followed ranges of 256 slots, and a success anywhere in one
ended its outage. With 60 servers a tablet has about 68 slots.

Each slot now has a meter of its own. That alone would see little, since a slot that has no hot key gets a request only every few seconds. So the
recorder also asks again, every 200 ms, for one key of each range whose read failed and one whose write failed, until they are served. A slot's outage
counts from its first failed request to its last, once there are ten. Fewer would raise false alarms, because a tenth of the requests are sent by an
old map on purpose. We considered meters for blocks of every size without the extra requests, and dropped them: by estimate they would miss most outages of 10 s
at the default rate.

The judge also passed over every refused request. Now `OOM` for the repeat of a `ONCE` write that had been answered breaks `at_most_once`.

`JudgeTest.AServedSlotDoesNotEndTheOutageOfItsNeighbour`, `Workload.GoesOnAskingForAKeyThatFailedUntilItIsServed` and
`JudgeTest.OnceRepeatOfAnAnsweredWriteMayBePutOffButNotRefused` fail without this.
