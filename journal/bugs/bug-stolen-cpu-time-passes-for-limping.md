# Spells of stolen CPU time pass for limping

- Row: none
- State: open
- Found by: [a run on a hundred machines](../the-work-that-did-not-land.md)
- Cost: none

In that run, stolen CPU time gave 118 verdicts of limping in 22 minutes, and eight servers were replaced. `tests/known/test_silences.py::test_servers_that_all_have_slow_spells_are_not_called_limping` now shows it on one machine.
Ten servers each lose three quarters of their time for 3 to 5 s now and then. Some are called limping, and their copies go to servers that are no better. With milder spells of 2 to 3 s none was.

No fix was tried. A server that limps must be replaced within 5 s, and in that time a spell looks just like the start of a lasting limp. Waiting longer would break that promise instead.
