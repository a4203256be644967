# Spells of stolen CPU time pass for limping

- Row: none
- State: fixed
- Found by: [a run on a hundred machines](../the-work-that-did-not-land.md)
- Cost: a server that limps for good is copied 20 s later, and 10 s more for each GB that it holds

In that run, stolen CPU time gave 118 verdicts of limping in 22 minutes, and eight servers were replaced. A test showed it on one machine.
Ten servers each lose three quarters of their time for 3 to 5 s now and then. Some are called limping, and their copies go to servers that are no better. With milder spells of 2 to 3 s none was.

A server that limps must be replaced within 5 s, and in that time a spell looks just like the start of a lasting limp. Waiting longer would break that promise instead.

So such a server is still called limping, but [the verdict now copies nothing](../stand-ins.md). `an-owners-slow-spell-copies-nothing` and `test_a_slow_spell_copies_little_…` take the place of that test.
