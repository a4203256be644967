# Clients that fetched the map prolonged a failover

- Row: H2
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: `GIMBAL MAP <known>` may be answered with `TRYAGAIN`. A client with a large map learns of a change later, and meanwhile some of its requests take one more round trip. While thousands of tablets are unsettled, the coordinator learns of their progress up to 0.7 s later, and repeats a lost update up to 0.6 s later. Reports have one more field, in format 4. In a large map, the first of two crashes can be acted on 0.3 s later. None of these costs was measured

With 5,500 tablets and links of 100 Mbit/s, two crashes cost 6 to 66 s. A client in trouble fetched the whole map every 20 ms, and asked another server whenever one had not arrived
after 20 ms. The maps filled the survivors' links, so the handovers starved and the trouble lasted.

There are three changes.

- A client fetches about 1 MB of maps a second at most, and waits for one in proportion to its size before it asks elsewhere (`MapPace`).
- A server sends about 4 MB a second to clients that have a map already, and answers `TRYAGAIN` beyond that. Such an answer shows that the cluster is there, so it also keeps a seed from leading the client to another.
- Either limit alone would make a write wait for the map after its tablet was serving again. So while the map is slow to come, a write whose owner seems dead goes to a backup, which holds it and then serves or redirects it.

First maps and `CLUSTER SLOTS` are not limited: a client that has no map cannot work, and stock clients take a refusal for a failure. So a crowd of stock clients can still fill a slow link.

The review's script could be run only on a machine with a load average of 100 to 200. There writes were back after 5.6, 6.3 and 14.0 s with ten clients, after 5.3 and 11.6 s with none,
and after 8.1 s in one run without these changes. So the 2 s were not seen to hold in that setting, even without clients, and the script stays among the known issues.

The tests are in `src/client/maps_test.cc`, with `AClusterThatPutsOffTheMapIsNotLeftForASeeds` and `MapsForClientsThatHaveOneAreHeldToARate`.

At f372464 that script took 3.3 s. The outside check's run with 5,960 tablets, slow links and all its kinds of client still had an outage of 60 s, and did not heal.

## The cluster's own messages

Clients were not the only cause. Three kinds of message grew with the tablets and had no bound, and each was sent more often as the link fell behind.

- **Reports.** Each listed every unsettled copy, about half a megabyte for a server, and went to every coordinator at least ten times a second. With three coordinators that alone is 15 MB a second, on a link that carries 12.5.
  Now a server sends each coordinator about 1 MB of those lists a second. The reports in between leave them out and name the report that had them, so silence is noticed as before. A coordinator of format 3 still gets them all.
- **Updates of the map.** One that a shard had not confirmed was sent again after 50 ms, and also as a part of each later one. Now a large update gets the time to cross a slow link, and later ones follow on from it.
- **Maps from peers.** A shard that was behind for 200 ms asked a peer for the whole map, and again every 200 ms. That wait now grows with the map, to 0.6 s. This change has no test of its own.

The tests are `ManyTabletsTest.ReportsGoOnButTheirListsAreHeldToARate` and those in `src/coordinator/tests/wide_failover_test.cc`.

The outside check's scenario was then run four times, with a set-up that repeats refused splits, on 32 cores at a load average of about 200. **It failed each time**, with outages of 14 to 45 s, and none was healthy within 60 s.
But the links were no longer full. In the run in which they were counted, each survivor sent and received under 3 MB a second during the failover, while a shard got about 7% of a core. The coordinator also lost its term again and again, to the standbys or because etcd answered too late.
So the 2 s have still not been seen to hold in that setting, and need a run on a machine with cores to spare.
A fifth run, at a load average of about 100, had an outage of 16 s and was not healthy within 60 s either.

`test_two_crashes_in_the_largest_map_are_survived_within_2_s` took 4.4 and 4.2 s, and so failed, at load averages of about 200 and 100. Run twice beside the earlier program as the load fell from 100 to 65, it took 1.85 and 1.38 s against 2.18 and 1.25 s.

`CLUSTER SLOTS` remains unlimited. With 150 stock clients that keep asking for it, writes were back after 27.6 s in one run on the crowded machine. A model reviewer found that this load fails the script's controls too, so `tests/known/test_slow_links.py::test_reloads_of_a_large_map_do_not_prolong_a_failover` keeps its own load, with which it took 5.3 s there.

`tests/known/test_slow_links.py::test_reloads_of_a_large_map_do_not_prolong_a_failover` shows the stock clients' part alone, with 900 of them in another process, 3,660 tablets and links of 100 Mbit/s. After two crashes, writes were back after 13.4 s in one run, and not within 30 s in another.
They were back within 0.6 s when the crowd sent `PING`, with links of 10 Gbit/s, and with 100 tablets. With 450 clients and 1,980 tablets it took 1.5 s. With that map and no crash, 900 clients filled a link, but no write took over 1.2 s.

On a quiet machine at 2372a99, one run of `many-tablets-slow` had an outage of 1.57 s and three copies after 7.8 s, by its logs. The check gave no verdict on it, since its final read ran out of time.

## Where the time of two crashes goes

The test of the largest map failed once more, at 2.08 s on a crowded machine. We traced one such failover, of 2.46 s at a load average of about 200. The verdicts took 0.4 s. The map that replaced both servers reached a shard 0.55 s later,
and the handovers took 0.5 s more. The test's own client then needed 0.2 s to meet a dead owner, and 0.7 s to read the map again. Three parts of that were avoidable.

- **Two rounds of proposals.** The two verdicts came 0.1 to 0.2 s apart, so thousands of tablets were proposed, recorded and sealed twice, many of them with the second dead server as a member.
  Now, in a map of over 2,048 tablets, the verdict on a process that has ended waits while another has just ended too, until it has been unheard for 0.6 s at most. That can cost the first server's tablets 0.3 s.
  A machine that has only fallen silent is never held back, since it has no time to spare. The tests are `WideCrashes` in `wide_failover_test.cc`.
- **Ticks.** While any handover was under way, a shard looked at all its replicas every 10 ms, which took 40% of its CPU time in a profile. Those ticks now slow down with the replicas, to 50 ms, as they already did during a fill.
  A shard with up to 1,000 replicas ticks as before. The test is `ManyTabletsTest.AHandoverDoesNotMakeEveryReplicaTickMoreOften`.
- **Sorting.** A repair sorted its tablets by a count that it made anew for each comparison, which took about a third of the time of a round. It now counts once, and the order is the same.

We ran the programs from before and after these changes side by side 14 times, with the test's client and a map that was laid out with 6,140 tablets, on 32 cores at load averages of 65 to 160. The mean fell from 2.69 to 2.31 s,
and the new one was quicker in 10 of the pairs. It still took over 2 s in 9 runs, against 10. **So the bound still fails on a machine that is so crowded.** We had no quiet one to measure on.

## Since then

One more cause [is mended](bug-choosing-heirs-took-quadratic-time.md). In a run of `many-tablets` after that, with the CPUs 80% busy, its three faults cost 4.0, 1.3 and 1.4 s.
In the first, the coordinator saw every tablet serve 1.3 s after its verdict; the rest was not traced. Before that mend, with the CPUs 95% busy, the coordinators deposed each other 14 times, and the outage was 40 s.
