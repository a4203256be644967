# A pipeline was sent to two owners

- Row: none
- State: fixed
- Found by: an independent model tester of clients
- Cost: one more redirection for a connection that was redirected in the last 0.3 s, if its slot has moved on; about 160 bytes for each such slot. Not measured

ioredis sent 2,000 `SET`s of one key during `gimbal move --through-backups`. All got `OK`, and the key kept an earlier value, within 2 to 5 moves.

The slot went from A to B to C within milliseconds. A sent the first part of the pipeline to B, and the rest to C. B sent its part on to C, where it ran last.
[A redirect's stop](../a-pipeline-stops-at-its-first-refusal.md) ends at the first pause in the input, so it did not hold the pipeline together.

`RedirectTargets` now remembers where a connection was sent for a slot, and puts that server in each later `MOVED`. It only changes a redirect that is given anyway, so nothing is refused that could be served.

- **No circles.** A target is dropped once the server has owned the slot itself, which `SlotDirectory` counts. So each hop names a later owner.
- **No longer outage.** A target that is down is dropped. What a library does with the part that it had sent to a dead server is [its own matter](bug-glide-reorders-a-batch-after-a-crash.md).

## What failed

- **A longer stop.** By reading, it sends a client that is sent back round in a circle, and refuses a backup's reads after `READONLY`. Ending it at a repeat fails for a pipeline that has the same command twice.
- **Remembering only for requests that came before the previous reply had left**, to spare other clients the hop. It still failed in 3 of 6 runs: an idle server reads ioredis's commands one at a time, up to 146 in a row.

With the fix, 384 moves in four runs kept the order. The tests are those of `RedirectedPipelineTest`.

J105 and GLIDE's batches have another cause: there the library itself sends one pipeline by two ways.

## A lead that is no bug

node-redis 6.4's `execAsPipeline` raises `MOVED` in a move. Its code reloads the map and throws the error on, whatever server gave it. The reply is right, and the caller sees it.
