# A script's known error became UNCERTAIN

- Row: none
- State: fixed
- Found by: an independent model tester of clients
- Cost: such an error is logged as an outcome even with no write. Not measured

A rate limiter returned `LIMITED try later`, and its owner was killed with 20 in flight. Each ran once, and after 0.05 s the proxy called all 20 `UNCERTAIN`.

After a lost attempt the library took every error for uncertain. That is right for one that is not kept under the `ONCE` name, since the lost attempt may still arrive and end otherwise. A script's error was kept only if it came with a write, and the library could not tell.

Now a server keeps a script's own error under the library's private names, with or without a write, and the library believes it. A caller's own `ONCE` is as before.
A server of 0.2.0 does not keep it. The library knows one by its refusal of the long form of `GIMBAL CLUSTER`, and then still says uncertain.

A refusal such as `WRONGTYPE` after a lost attempt stays uncertain, [as documented](../../docs/clients.md#outcomes): it is not kept, so that is the truth. Keeping those would make every mistake a replicated write.

The tests are `test_a_scripts_own_error_is_not_uncertain_after_a_crash` and `ItsOwnErrorIsAnOutcomeForTheLibraryEvenWithoutAWrite`.
