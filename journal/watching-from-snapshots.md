# The status comes from snapshots

**Problem.** Each `GET /v1/status` built its JSON on the thread that decides, and each waiting command asks ten times a second. With 340 servers, 16 callers made the coordinator lose its term seven to nine times in one run.

| option | result |
|---|---|
| Copy the status on that thread, and build the JSON on another | The cost would still grow with the callers. |
| Publish a snapshot every so often | It costs even when nobody watches, and a command would not see its own change. |
| **Callers who wait share the next snapshot, and the thread rests 19 times as long as that took** | Chosen. The JSON is written once for each snapshot, on an HTTP thread. |

Four servers with 2,000 tablets, on three CPUs of a busy machine; 16 callers, each asking again 100 ms after its answer; three alternating runs of 8 s.

| | 0.3.0 | now |
|---|---|---|
| the deciding thread, unwatched | 2% | 2% |
| the deciding thread, watched | 85 to 99% | 5 to 6% |
| the whole process, watched | 144 to 161% | 38 to 44% |
| a call's median | 159 to 212 ms | 79 to 100 ms |

**Left.** The failover among 340 servers has not been timed again. The copy is still made on the deciding thread, since the status reads most of its state. The lists of events, moves and operations are still built there, for each call.
