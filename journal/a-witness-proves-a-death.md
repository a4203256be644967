# A witness proves a death

A killed server stopped its tablets' writes, and stock clients' reads, for about 400 ms: 300 ms until the verdict, and 420 ms until its leases had run out. An auction has 10 ms.

## What proves nothing

- **A reset connection.** A live server closes links too, and keeps its leases. It is also late: the kernel frees a process's memory before it closes its sockets.
- **Ejecting at the reset, and still waiting out the leases.** That is safe, and a review measured no gain from it.
- **`waitpid` or a pidfd.** They are sound, but wait for the memory too.

## The design

`gimbal server` forks before it has a second thread, a port or a folder. Each shard locks a robust mutex in shared memory before it first serves, and says so on a socket pair. The child then waits on each mutex in turn.
The kernel marks them as the threads exit, before it frees the memory. Only if every one is marked does the child dial the coordinators, with the usual handshake, and send a `DeathNotice`. A server that stops in order unlocks them, and its witness exits silently.

The coordinator records `has_died` with the verdict, in the same write as the proposals. A handover treats a lease that such a holder has as over. That is sound, since only shards answer clients, and whatever is left in
the dead server's sockets was read while its leases held. The Spin model already lets a lease end at any moment for its holder and its giver together, so it needed no new step.

A dead incarnation is never admitted again. Its last reports can reach a coordinator that had no notice, and would otherwise bring it back (`late-reports-do-not-revive-the-dead`).

The witness dials only after the death. That costs a handshake, and saves a connection for each server that would have to follow the coordinators' names and certificates for months.

## What it gains

`./dev bench failover --fault kill --size 100M`, three runs in turn on a quiet machine of 32 cores: five servers with disks, and stock clients. No request failed.

| | 60206d1 | 97d6fac1 |
|---|---|---|
| the longest outage of any slots, ms | 423, 409, 459 | 43, 45, 28 |

The two commits differ in much else, and we did not trace where the remaining time goes. **It is not measured with 30 GB resident**, which is the case that the robust mutexes are for.
There a stock client may wait longer, since the dead server's sockets close only after its memory is freed. With 2.9 GB resident, in values of 100 kB, a client saw its socket close 2 and 26 ms after a SIGKILL.

## Tests

`Process.signal()` in the harness kills the witness first, so the older fault tests still take the slow path, as the loss of a machine does. In the swarms three crashes in ten have a witness.
