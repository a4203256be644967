# The alert for full memory stayed silent

- Row: 208
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: none

Values of 20 kB or more filled a cluster until every write got `OOM`, and `GimbalMemoryFull` never fired. It asked for a room of exactly 0, but 18 to 109 kB were left, too little for the next value.

It now fires below 2 MiB, which is more than the largest value takes. The rules' test gives it the room that the tester saw; the old rule cannot fire on that.
