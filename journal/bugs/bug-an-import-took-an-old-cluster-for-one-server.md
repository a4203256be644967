# An import left keys out if the Redis Cluster had no HELLO

- Row: W14
- State: fixed
- Found by: an independent model tester
- Cost: two more requests to a source that has no `HELLO`, whose user must be allowed `INFO` or `CLUSTER SLOTS`

`gimbal import --redis` exited with 0 and half of the keys, from a Redis Cluster that was migrating a slot and had no `HELLO`, like any before 6.0.
[The check for migrations](bug-import-left-keys-out-without-a-word.md) learned from `HELLO` whether the source is a cluster, and took an error for a no.

After such an error it now asks `CLUSTER SLOTS`, and then `INFO cluster`, and refuses a source whose user may run neither.
The first form asked `CLUSTER INFO`, and another tester showed that it took a lack of permission for a no as well. The four new cases of `test_import_refuses_a_cluster_that_is_migrating_a_slot` fail without that, and both testers' scripts pass.
All use Redis 7 with commands renamed away; no older Redis was tried.
