# A user with key patterns could run `SLOWLOG LEN`

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: none

It showed only a count. Its row in the command table lacked `Reach::kEverything`, and now has it. `Guards.AConfinedUserHasNoPartOfTheSlowLog` shows it.
