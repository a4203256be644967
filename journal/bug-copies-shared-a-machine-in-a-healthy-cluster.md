# Copies came to share a machine while the cluster said that it was healthy

- Row: L1
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: While copies share a machine no server is ready, so a rolling restart waits; parting copies data with the balancer off too; a new note in etcd, `forced-drains`.

With several servers to a machine, a crash, a drain or a reboot left two copies of a tablet on one machine. `gimbal status` said `healthy` and every `/readyz` said 200, and
the loss of two machines then lost acknowledged keys.

There were four causes. Placement ranked room to serve before hosts. A drain, a limper's replacement and the making of room all took whatever placement offered. Only the balancer
parted copies, and only while it was on. And neither the status nor readiness looked at hosts.

[coordinator.md](../docs/coordinator.md#machines) has the rules now. A server on another machine that would accept the copy comes first. No step that could wait leaves a tablet on fewer machines; a drain that would
is refused, unless it has `--force`. `PlanParting` runs whether the balancer is on or off, and splits a tablet that fits nowhere whole. `ClusterMap::SharesAMachine` is read by the status, an alarm and `/readyz`.

A machine whose servers are down still counts, or a reboot would look healthy. So that this cannot hold up a rolling restart for good, `gimbal drain --force` gives up a server that is down, and
`gimbal recover` waits for `replicated` instead of `healthy`. A cluster of one or two machines is healthy as before. Where the third machine has too little room the copies go on sharing, and two
machines' loss still loses them; the cluster now says so. A machine that has been down for an hour is forgotten, as its servers are.

`machines_test.cc` and the story `a-rebooted-machine-is-ready-only-with-its-copies` show it. With the new rules switched off, the story and every test there but `OneOrTwoAreHealthy` were seen to fail.

We did not put hosts before room outright. A full server would then be seated, and its tablets would refuse writes until it was relieved.
