# A ONCE that was born an hour ago ran

- Row: none
- State: fixed
- Found by: an independent model tester of the promises
- Cost: a caller whose clock is over 75 s behind gets `UNCERTAIN` in every slot, with a time that it may use

`SETV price old ONCE 7 1@<an hour ago>` overwrote a newer value, where the documents promise `UNCERTAIN`. Its date was compared only with the slot's floor, which a slot without recent named writes lacks.
It is now compared with the time too. The limit on dates in the future now counts from the time that `TIME` gives, which on two machines can be the later one.

`ANameThatIsTooOldIsNotRunThoughItsSlotHasForgottenNothing` shows it.
