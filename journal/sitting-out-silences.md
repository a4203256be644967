# Sitting out silences

*The reasons here still hold, but the rules have since been reshaped into [one failure detector](one-failure-detector.md).*

**Problem.** A server is [down after 300 ms](who-is-down.md), which makes a crash cost 0.43 s. On a network that falls silent for
250 to 500 ms now and then, 1,000 servers had [a false failover every ten seconds](what-scale-broke.md). `--grace-ms 1000` stopped those,
but an operator had to know of it, every real crash then cost 1.7 s, and links were still found broken. Under congestion the repairs
fed on themselves.

**Choice.** Wait longer only on evidence that the network is at fault, and not at all on evidence that it is not.

| evidence | why it can be trusted |
|---|---|
| A report arrives later than the shard says it sent it | A paused server sends none, so a pause teaches nothing. A near miss of 150 ms is enough, and comes before most failovers would. |
| Two servers complain of each other, and then stop | A shard counts pings, not time, so one that was paused accuses nobody. |
| Three servers are late at once, or three links with no end in common | Two faults cannot explain that, and the 2 s are promised for two. It needs no history. |
| Ten servers are silent at once | That is a zone or the network. If it is most of them, the rest could not take their place anyway. |
| Ten servers come back from long silences, not all together | A cut ends for all at once; congestion lets them through one by one. |
| **Against:** the connection was closed in good order, and not dialled again | Only the server's own kernel does that. |

The wait is not fitted to the silences seen. There is only a second to give within the 2 s, and the lengths are no guide: in one run
they were 163, 275, 408, 513 and then 1,102 ms.

**Not chosen.** More grace for any large cluster: simpler, but a good network would pay for it on every power cut. A limit on the
number of repairs at once: the same proposal restores service and begins the copy, so a tablet that waits its turn is down.

**What was wrong.**

- *Braking only links.* The first version (about fc6b340) got 1,000 servers through ten minutes, and through a flood of writes, with no false
  verdict. Then we capped each machine of 40 servers at 40 Mbit/s, with 2% loss, and flooded them again. Not one link was blamed, but reports
  were late too, so **servers were declared down at over 200 a second**, and came back as fast. The rule for congestion comes from that log.
- *Waiting for servers to come back before calling it congestion.* Sixty machines capped at 2 Mbit/s all fell silent together, and none came back:
  57 were declared down in three seconds, and every tablet went to the few that were left, again and again, some 8,000 repairs in 25 s.
  Afterwards it healed by itself, with as many records as before. Now a crowd of silent servers is evidence too, and under the same cap, with the flood sent
  from the servers' own machines, there was not one verdict. We did not repeat the test with 1,000.
- *Two graces in a row.* The simulator's seed 560 missed the 2 s. A repair that had waited for a silent server then waited as long for
  its recruit's broken link. Links that a repair is waiting for now get no grace.
- *The same second for links.* A link is found 100 ms later than a server, and the end that is left out may hold promises. The simulator's
  longest outages came to 1.93 s. With 0.7 s they still passed 1.7 s in 6 of 35,000 seeds, so clusters of up to 16 now give a server 0.7 s too.
  The longest in 8,000 seeds is then 1.57 s, and the 99th percentile 1.14 s; it was 0.72 s with no grace at all.
- *Trusting to a near miss.* Among 60 overloaded servers the first silence of all was one of 0.9 s on one server's links, and four tablets
  were repaired for nothing. In a cluster of more than 16, links now always get their grace.

- *A second for a silence that two crashes explain.* A recorder written apart from ours saw writes out for 2.06 and 2.08 s after two faults among
  six and seven servers. The verdicts had come after 1.3 s, though so small a cluster should have had them after 1.0: "more than 16" counted every process
  that had reported in the last hour, so ten restarts made a small cluster large. But the budget was wrong too. It gave the coordinator all
  that the *tablet* could spare, and the recorder's client needed 0.4 s more to find the new owner past two silent servers.

**The rule now** asks whether two crashes could explain what is seen. If so the grace is 0.4 s at most, at any size. The second is only for a server
that has been silent together with two others, and it keeps it when they come back, since connections recover one by one. Only servers that are up count
towards 16. In `swarm` seeds 1 to 3,000, with the stories and aimed cases, the outages' 99th percentile is 0.77 s and the longest 1.29 s.

That left a second cause, which 12,000 more seeds showed: three had outages of 1.5 s or more, and in seed 13394 one cut link was not acted on for 1.96 s. Each time a
storm had just ended. Congestion lingers for 2 s, so that the last link to come back is not blamed, and a fresh cut within that time got its 5 s too.
Among up to 16 servers only the links that were silent during the congestion now do. Among more it is as it was.

We gave something up. One or two servers that are alone in being silent for 0.7 to 1.3 s are now replaced, and [get their seats back](../docs/architecture.md#the-coordinator) if they return in time.
Nothing tells them from crashed ones, and the promise comes first. Among 1,000 servers a silence took a machine with 40 of them, which is company; and links
among many keep their 0.7 s, since no crash is found by its links. **The runs with 60 and 1,000 servers were not repeated** with this rule.

**The price.** For ten minutes after a hiccup, a machine that loses power or hangs is called down after 0.7 s, three together after 1.3 s, and a zone of ten servers or more always 3.3 s. In congestion it is not replaced
until that is over, or for 30 s, which is outside the promised 2 s: nothing then tells it from the hundreds that are alive.
