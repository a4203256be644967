# A server whose link is nearly silent answers after more than 2 s

- Row: P5
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: once most of a shard's peers have been silent for 1.4 s, it holds a new request for only 100 ms, so its clients see more refusals in a long outage

With one server's link capped at 1 Mbit/s under an ordinary load, its refusals took up to 3.5 s.

The server holds a request for 1.5 s while it hears too little of its peers. The other servers' entries fill the link, so TCP must send the request or its answer again, and that takes the rest.
The review tried a hold of 0.7 s, and some answers were still late. [The work that did not land](../the-work-that-did-not-land.md) cut 854 late answers to 319. Neither change is in the code.

Now the time for which most of a shard's peers have been silent counts against the hold of each new request, since the request may have spent that time being lost and sent again. `TheTimeThatAShardHasBeenCutOffCountsAgainstTheHold` tests it.
To see how much is the link's, we also built a server that holds nothing for over 100 ms. These runs were on a crowded machine.

| | input capped: refusals after over 2 s, of about 3,000 requests | both ways capped: answers after over 2 s |
|---|---|---|
| before | 46, 47 and 81, of up to 2.98 s | not run again |
| now | 9 in one run, of up to 2.21 s, and none in four; one `MOVED` took 2.48 s | 2 of 799, of up to 2.3 s |
| a hold of 100 ms | none, and the slowest answer took 1.71 s | 14 of 1,483, of up to 3.0 s |

So the link alone can take 2.9 s, and no server can keep the promise on it. The server's part that is left is the full hold of a request that arrives before the peers are found silent, or while a few of their answers still get through.
Refusing those sooner would give up holding requests through a failover.

The two cases of `tests/known/test_slow_links.py::test_a_server_whose_link_drops_to_1_mbit_answers_within_2_s` show what is left. Both are races, and the second now seldom fails.

At `a31c644` the check from outside also saw five reads of one pipeline take 2.4 to 2.5 s at a move's target on a link of 5 Mbit/s.
At `c7ffb9b8`, with seed 86300, nine requests had no answer within 2 s: one at 1 Mbit/s, and eight at 5, seven of them in one pipeline.

Seed 662 of `swarm-compound` answered after 2.03 s: a pipeline spent 0.4 s in short waits, which add no lag, and its owner was then cut off, for a whole hold and one ordinary wait.
That last wait is now left out after 0.3 s of short ones. A pipeline that is over 0.5 s behind when its owner is cut off can still be late; counting short waits against the hold would shorten it for every client that keeps its connection full.
