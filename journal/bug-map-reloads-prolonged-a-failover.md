# Clients that fetched the map prolonged a failover

- Row: H2
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: `GIMBAL MAP <known>` may be answered with `TRYAGAIN`. A client with a large map learns of a change later, and meanwhile some of its requests take one more round trip. That cost was not measured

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
