# An overloaded server refuses pipelined requests after more than 2 s

- Row: P26
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: while requests are timing out, a turn can take 200 µs longer; otherwise unmeasured

Three hundred connections each kept four costly requests on one large hash in flight. At 3e19b13 one answer took 2.1 s. At d6fe3d6, on slower cores that were 97% busy, 4,873 took over 2 s
and the slowest 4.3 s; a few of those were to ordinary clients. Most were refusals that say that earlier requests on the connection have timed out.

When a connection's request timed out after 1.5 s, the connection went to the back of the ready lane, to have the rest of its input read and refused. That lane was full of newcomers. Each of them is tried
with a whole turn's budget, between costly requests, so the wait could be over a second. Such connections now have a lane of their own, which is served first.
`ACrowdOfCostlyPipelinesIsAnsweredInTime` in `src/shard/serving_test.cc` failed without that.

`tests/known/scripts/overloaded_server_answers_late.py` has 900 connections. These runs took turns on a machine with a load average of about 200 on 32 cores, so the difference above need not be one of the code:

| | answers over 2 s | the slowest |
|---|---|---|
| 3e19b13 | 226 of 116,439, and 4,679 of 81,570 | 2.70 s and 3.13 s |
| before the fix | 31 of 87,307, and 138 of 92,426 | 2.92 s and 3.03 s |
| after it | none of 86,228, and 122 of 51,894 | 2.02 s and 2.24 s |

The script does not count what its own delays can explain. In three more runs it counted none, but was itself kept waiting for up to 1.4 s. The server then timed its refusals from the request's arrival at its kernel:
most of those that had waited came at 1.6 to 1.7 s, and the latest just under 2 s.

So little margin is left, and a server that lacks CPU time can still be late. The hold counts from when input is read, and it waited up to 200 ms in the socket in those runs. Counting from the kernel's stamp was not tried,
because a server that had been paused would then refuse all that it found waiting. The script stays among the expected failures.
