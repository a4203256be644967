# An overloaded server refuses pipelined requests after more than 2 s

- Row: P26
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: while requests are timing out, a turn can take 200 µs longer; a request that has waited in its socket, as in a pause of the server, is held that much less, down to 100 ms; otherwise unmeasured

Three hundred connections each kept four costly requests on one large hash in flight. At 3e19b13 one answer took 2.1 s. At d6fe3d6, on slower cores that were 97% busy, 4,873 took over 2 s
and the slowest 4.3 s; a few of those were to ordinary clients. Most were refusals that say that earlier requests on the connection have timed out.

When a connection's request timed out after 1.5 s, the connection went to the back of the ready lane, to have the rest of its input read and refused. That lane was full of newcomers. Each of them is tried
with a whole turn's budget, between costly requests, so the wait could be over a second. Such connections now have a lane of their own, which is served first.
`ACrowdOfCostlyPipelinesIsAnsweredInTime` in `src/shard/serving_test.cc` failed without that.

`tests/known/test_crowding.py::test_a_flood_of_costly_pipelines_is_answered_within_2_s` has 900 connections. These runs took turns on a machine with a load average of about 200 on 32 cores, so the difference above need not be one of the code:

| | answers over 2 s | the slowest |
|---|---|---|
| 3e19b13 | 226 of 116,439, and 4,679 of 81,570 | 2.70 s and 3.13 s |
| before the fix | 31 of 87,307, and 138 of 92,426 | 2.92 s and 3.03 s |
| after it | none of 86,228, and 122 of 51,894 | 2.02 s and 2.24 s |

The script does not count what its own delays can explain. In three more runs it counted none, but was itself kept waiting for up to 1.4 s. The server then timed its refusals from the request's arrival at its kernel:
most of those that had waited came at 1.6 to 1.7 s, and the latest just under 2 s.

Two more causes have been removed since.

- The hold counted from when input was read. It now counts from the kernel's stamp. That only shortens the hold, so a server that has been paused still runs all that it finds waiting. `TheWaitInTheSocketCountsAgainstTheHold` tests it.
- A new request is first tried with a budget of 200 µs, but a command on a hash made its whole pass before it charged the meter. So each of a crowd's first tries cost nearly as much as the request, while other input waited. They now charge as they go.
  `ARunIsStoppedAsSoonAsItsBudgetIsSpent` tests it.

In the outside check's overload, on cores that were 95 to 97% busy with other work too, the answers over 2 s went from 2,798 to 526 in one run each. The slowest of the flood took 2.5 s, and most of the late ones came within the same 0.3 s.
So a server that lacks CPU time can still be late. Input that waits for its first slice has no deadline until it is parsed, and we have not ruled that out as a cause. The script stays among the expected failures.
