# A copy that got no data waited for ever

- Row: none
- State: fixed
- Found by: an independent model tester of networks
- Cost: a field in each report. If the fault is the donors', or one record takes over 10 s to arrive, a sound filler is replaced and loses what it had copied; not measured

One server's links dropped packets of over 1,500 bytes. Pings and small writes passed. After another server's crash the repair chose that one, and in 60 s copied nothing, beside four nearly empty servers. The status gave no reason.

Links are judged by pings, and only a change of members had a timeout. Nothing judged a fill.

The coordinator cannot tell progress from the reports that it had: a large slot stays incomplete for long, and the bytes held also grow by the log. So each shard now reports for how long it has asked without getting one chunk.
After 10 s its fills are stragglers, like those that lack memory. The shard keeps that time, so a new coordinator waits only for its own first try to end.
The server is chosen last for a minute, or a drain would send it the same tablet at once. A server of 0.2.0 does not report the time, and is waited for.
At first an operator's move was given up too, which `story/a-move-reserves-its-room` forbids. Its target was named, so it now waits, with the reason in the status, unless a drain, a departure or a repair needs the tablet.

`story/a-repair-that-gets-no-data-goes-elsewhere`, and its twins for a departure and a drain, failed before. The tester's script then healed too.
