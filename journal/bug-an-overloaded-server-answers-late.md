# An overloaded server refuses pipelined requests after more than 2 s

- Row: P26
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

Three hundred connections each kept four costly requests on one large hash in flight. At 3e19b13 one answer took 2.1 s. At d6fe3d6, on slower cores that were 97% busy, 4,873 took over 2 s
and the slowest 4.3 s; a few of those were to ordinary clients. Whether the code or the machine made that difference has not been established.

Most are refusals that say that earlier requests on the connection have timed out. The cause is not established, and no fix has been tried.

`tests/known/scripts/overloaded_server_answers_late.py` shows it with 900 connections. In two runs on a crowded machine, 143 of 93,867 and 199 of 109,591 answers were late, and the slowest took 2.72 s.
With 300 connections the slowest took 1.86 s, or 2.20 s when the server shared its core with a busy loop.
