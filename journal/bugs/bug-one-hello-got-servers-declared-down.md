# One HELLO with thousands of AUTHs got servers declared down

- Row: S2
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: `HELLO` refuses an option that is given twice

A read-only user could put 21,844 `AUTH` options into one `HELLO`. Each hashed two passwords for every user listed before the caller, and no
meter counted that, so one request held a shard for about a second.

`HELLO` now takes each option once. A login hashes only for users of that name, or once if there is none, and only as much of the password
as can matter.

`Connection.HelloTakesEachOptionOnce` fails without the fix.
