# A large hash dropped writes after the clocks were put right

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: the first such write erases the fields that expired too soon; if they are more than a request may erase, it gets an error until they are purged

The cluster's time was a day ahead for 2 s. For the next day, a large hash in which a field had expired meanwhile acknowledged `HSETEX EX 3600` and stored nothing.

The head of a large hash has a time through which its fields are absent, and new deadlines were judged by that. They are now judged by the cluster's time. One that is below the mark brings the mark down,
after erasing the hidden fields that would show again. `HTTL` and restores had the same mistake.

Counting new deadlines from the mark would have kept those fields a day too long, and does nothing for `HEXPIREAT`.

`AHashTakesDeadlinesAgainOnceTheClocksArePutRight` shows it.
