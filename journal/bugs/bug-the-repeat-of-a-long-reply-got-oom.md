# The repeat of an applied write with a long reply got `OOM`

- Row: W5
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: such a repeat may take 16 MiB for its reply at a full server, where other replies get 8

A `ONCE` request with a reply of 9 MiB was applied. When the server was fuller, its repeat got `OOM`, which says that it was not applied. The
limit on a reply falls from 16 to 8 MiB as the store fills, and the stored outcome was held to it.

The bytes of a stored outcome are now allowed on top of that limit, up to the 16 MiB that any reply may have. Refusing such a request at
its first run would also have worked, but would have taken away transactions that the library and the proxy run today.

`ALongOutcomeIsRepeatedWhenLittleMemoryIsLeft` was seen to fail without the fix.
