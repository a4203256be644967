# A move without faults shows some requests other errors than `MOVED`

- Row: none
- State: partly fixed
- Found by: the project, in its documents
- Cost: none

`DBSIZE` and `FLUSHALL` at an owner that is still filling get `TRYAGAIN` or `UNCERTAIN`. Those errors replaced wrong answers, on purpose.
[Very many misses](../very-many-misses.md) at once, or a full target, also give `TRYAGAIN`.

A `SCAN` or `FLUSHALL` also failed if its node had lost slots. It now [covers them](../sweeps-cover-lost-slots.md). For the rest no fix has been tried. `test_a_move_without_faults_shows_a_sweep_no_error` shows it.
