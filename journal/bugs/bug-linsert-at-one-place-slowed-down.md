# LINSERT at one place slowed down until it was refused

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: not measured; an insertion reads one more element

Each `LINSERT l AFTER first x` rewrote all that had been inserted there before. With 20 KB each, the 335th was refused. Where positions had no gap, elements were shifted towards the tail as far as the next gap, which left none again.

Now the side that gives room soonest is spread out, and half of that room goes to the place. An element that joins a dense run takes the position next to it, so the room is not halved away.
1,000 insertions of 1 KB wrote 511 MB before, and write under 5 MB. The test is `InsertingAtOnePlaceRewritesFewOtherElements`.

Spreading a window evenly on both sides was rejected: it rewrites the whole run from time to time, which is refused for good once that is over 8 MiB. Longer positions would avoid all rewriting, but 0.2.0 could not read them.
An insertion in the middle of a long dense run still rewrites the nearer part of it. That is at most twice as many elements as the search for its pivot has read.
