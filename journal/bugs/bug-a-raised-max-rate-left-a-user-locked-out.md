# A raised `max-rate` left a user locked out

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: none

After one `EXEC` of 20,000 commands with `max-rate=100` the user was refused for 200 s, also once the limit had been raised to 1,000,000. The debt was kept as a time.

It is now scaled down when the limit rises. At an unchanged limit the user still pays for the whole transaction: refusing long ones would break programs that work, and forgiving them would void the limit.

`RateLimitsTest.AHigherLimitPaysADebtOffSooner` shows it.
