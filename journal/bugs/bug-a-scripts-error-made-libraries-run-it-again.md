# A script's error made libraries run it again

- Row: none
- State: fixed
- Found by: an independent model tester of clients
- Cost: a script's own code that begins with `MOVED`, `ASK`, `READONLY` or `MASTERDOWN` gets a word in front

A script did an `INCR` and returned an error of its own. With `READONLY account` or `MASTERDOWN x`, GLIDE ran it 3 times. With `MOVED_OUT x` node-redis ran it 17 times, and with `ASK_TOO_LOW 5` ruby-redis ran it twice or more.

The server put `APPLIED` or `ERR` only before the codes that it sends itself, and only if they were the whole first word. Libraries also act on codes that only Redis sends, and two compare only the first letters.
`PrefixFor` now knows those four starts. Each call then ran once. The test is `ItsOwnErrorMakesNoLibraryRunItAgain`.

By reading, ioredis's `defineCommand` repeats a script whose error has `NOSCRIPT` anywhere in it. No word in front can prevent that.
