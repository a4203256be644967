# redis-py's asyncio client repeats a pipeline

- Row: none
- State: open, and no server can mend it
- Found by: an independent model tester of clients
- Cost: none

A server left by SIGTERM while the client was idle. Its next pipeline had a `DECR` and a `GET` for a sound server, and a read for the one that had left. The first two ran twice, with no error.

After a failed connection to any node, redis-py 7.4 repeats every command whose result is false in Python: 0, nil or an empty list too. The sound server gets a second `DECR` after it has answered the first, just as when a program sends two.
The server that has left can send nothing. With `execute(raise_on_error=False)` the caller gets the error, and nothing is repeated.

`redis_py_asyncio_pipeline_runs_twice_when_another_server_stops.py` shows it, and checks that setting.
