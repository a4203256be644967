# The status said healthy while servers were silent

- Row: W10
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: On a healthy cluster `gimbal status` asks twice or more, and takes at least one report interval, 100 ms, longer.

With ten of twelve servers silent, `gimbal status` said `healthy` for 30 s. With one silent it did so until the verdict, and a third kill on its word once lost tablets.

The status went by the verdict that ejects a server, which is withheld on purpose while the network looks congested. Silence is now told apart from that verdict. A member that has not reported for 300 ms is `silent`,
its copies count as missing, and the cluster is not healthy. A tablet whose members have all been silent for 2 s is `unavailable`. A server that [only the coordinator cannot hear](bug-a-server-that-only-its-peers-heard-was-unhealthy.md) does not count.

That leaves the first 300 ms, in which nobody can know. So the status has `unheard_ms`, the age of the oldest report on which it rests, and `gimbal status` says `healthy` only once every member has reported since the command
began. The API itself answers at once, so a program that reads `healthy` there must do the same, as [admin-api.md](../../docs/admin-api.md) says.

`Failure.SilenceIsToldThoughNobodyIsDeclaredDown` and `test_a_cluster_is_not_healthy_with_a_server_that_has_just_fallen_silent` show it, and both were seen to fail without the fix.
