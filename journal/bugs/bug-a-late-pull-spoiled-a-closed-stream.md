# A donor whose disk came back could exit with a stream that did not end as closed

- Row: none
- State: fixed
- Found by: reading the code
- Cost: none

A server that is leaving and cannot save stays, and answers pulls. When its disk works again it closes its stream, and goes on answering until that is synced.
A pull in those moments can commit pending entries, which were then logged after the closing mark. The server exited as if it had saved everything, but its files loaded as after a crash, so the next process was no heir.

A stream that has grown since it was closed now counts as open, and is closed again.
`ShardDisk.AStreamIsClosedAgainAfterALateChange` fails without that. It makes the late change directly; the race was not seen in a running cluster.
