# Full links are not broken links

[The run at full size](the-run-at-full-size.md#what-went-wrong) left two faults of the coordinator. Both are mended in the simulator. **Neither mend has run on many machines.**

## An overload changed the members of every tablet

**Problem.** The servers' reports are small and have connections of their own, so they went on arriving while the links between servers stalled. The detector knew congestion only as
a crowd of unheard *servers*. So it called the network disrupted, gave each link 5 s, and then replaced one end of it. The recruit's links were just as full.

`an-overload-of-many-links-changes-no-member` does that to 21 servers for 45 s. What servers send each other is 0.3 to 1.2 s late, 30% of it is lost, and one link in seven carries nothing for 10 s at a time.

| seed 1 | first change | for a broken link | for an owner that could not reach the past | congestion logged |
|---|---|---|---|---|
| the large run | within 6 s | 9,902 | 1,784 | no |
| the story, at 267f4c78 | after 5.4 s | 186 | 18 | no |
| the story, now | none | 0 | 0 | yes |

**Choice.** Two pieces of evidence, both of which the coordinator was already being sent.

| evidence | what it does | why it is not enough alone |
|---|---|---|
| Five links with no machine in common have been silent within 2.5 s, and no zone and one machine explain them. | The network is congested, and a link gets 30 s. | An overload can last longer. Fewer than ten servers never have five such links. |
| A ping is answered, though too late to end the silence. A cut cannot do that. | In a disruption or in congestion, the link's time counts from that answer. | Among thousands of full links, some carry nothing for 5 s. |

One link that is slow alone is still broken within 0.2 to 0.9 s, and a crash in an overload is acted on as at any other time.

**Not chosen.** A budget for the copies that replace broken links would have saved the terabyte, but not the changes of members, each of which stops its tablet.

**What it costs.** Five real cuts at once are repaired after 30 s, where they were after 5. So is any cut during an overload. Among fewer than ten servers, an overload of over 30 s still changes members.
`known/a-long-overload-of-few-links-changes-no-member` shows that on seven, with 20 seeds of 20. Cut to 25 s it still failed with three seeds of six; in the two that we traced, a link was called broken as the overload began.

## A drain never ended

**Problem.** The balancer took no step while any repair was copying. Among a hundred noisy machines, some server was always catching up.

| tried | `a-drain-ends-beside-a-repair` |
|---|---|
| Plan drains during repairs, and let each shard's limit of two copies make them give way. | No step in 10 s. One server that catches up fills the limits of all its peers. |
| The same, but a drain that has nothing under way takes one step whatever the limits. | It ends. |

Stand-ins also counted against those limits, though they copy nothing. They no longer do. We do not know whether that was why the drain crawled at 3 MB/s.
The balancer's other goals still wait for every repair.
