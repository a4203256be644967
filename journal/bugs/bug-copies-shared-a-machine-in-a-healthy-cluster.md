# Copies came to share a machine while the cluster said that it was healthy

- Row: L1
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: While copies share a machine no server is ready, so a rolling restart waits; parting copies data with the balancer off too, and may take a server's room to serve; a tablet with an unheard member or a full target may stay unsettled rather than share a machine; a new note in etcd, `forced-drains`.

With several servers to a machine, a crash, a drain or a reboot left two copies of a tablet on one machine. `gimbal status` said `healthy` and every `/readyz` said 200, and
the loss of two machines then lost acknowledged keys.

There were four causes. Placement ranked room to serve before hosts. A drain, a limper's replacement and the making of room all took whatever placement offered. Only the balancer
parted copies, and only while it was on. And neither the status nor readiness looked at hosts.

[Keeping the third machine](../keeping-the-third-machine.md#machines) has the rules now. A server on another machine that would accept the copy comes first. No step that could wait leaves a tablet on fewer machines; a drain that would
is refused, unless it has `--force`. `PlanParting` runs whether the balancer is on or off, and splits a tablet that fits nowhere whole. `ClusterMap::SharesAMachine` is read by the status, an alarm and `/readyz`.

A machine whose servers are down still counts, or a reboot would look healthy. So that this cannot hold up a rolling restart for good, `gimbal drain --force` gives up a server that is down, and
`gimbal recover` waits for `replicated` instead of `healthy`. A cluster of one or two machines is healthy as before. Where the third machine has too little room the copies go on sharing, and two
machines' loss still loses them; the cluster now says so. A machine that has been down for an hour is forgotten, as its servers are.

`machines_test.cc` and the story `a-rebooted-machine-is-ready-only-with-its-copies` show it. With the new rules switched off, the story and every test there but `OneOrTwoAreHealthy` were seen to fail.

We did not put hosts before room outright. A full server would then be seated, and its tablets would refuse writes until it was relieved.

**The review's script still lost about 2,000 keys after that**, and passed only because the status was not healthy. The third machine's last server could hold all the data, at 97.5%, but parting stopped at 90%.
It now [goes as far as a repair](bug-a-full-third-machine-never-gets-all-its-copies-back.md), and the script lost none of its 26,000 keys. The story `a-machines-last-server-gives-up-its-room-to-keep-copies-apart` fails without that.

Two more steps that could wait did not look at machines: replacing a member that only the coordinator cannot hear, and replacing a move's target that lacks memory. `AnUnheardMemberKeepsItsSeatIfNoOtherIsOnItsMachine` and
`AMovesCopyThatLacksMemoryDoesNotGoToASharedOne` failed without the check.

**A full third machine.** To survive the loss of two machines out of three, the third must hold all the data. If its remaining servers have less memory than that, the keys that were stored before are only on the other two.
That has no fix: only refusing writes beforehand could prevent it, which would leave half the memory of such a cluster unused. It is among the README's limits. New writes to such tablets
[are refused](../writes-beside-a-full-third-machine.md). A script that crashed the other two machines lost 6,085 of 30,000 keys.
