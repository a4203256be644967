# redis-py 4.3.4's pipelines fail for good after a server has gone

- Row: none
- State: open, and no server can mend it
- Found by: an independent model tester of clients
- Cost: none

After a SIGTERM or a crash of one server, 20 of 20 pipelines with one of its keys raised `ConnectionError`. `ClusterPipeline` fails while it gets its connection, and does not reload its map. It sends nothing to any live server, so none can tell it.

With `client.nodes_manager.initialize()` after an error, 1 of 20 failed. `redis_py_pipelines_fail_for_good_after_a_server_goes.py` shows it.
