# Through the proxy, the repeat of an answered `SETV … ONCE` got `OOM`

- Row: W17
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: such a write has no `SINCE` unless its caller gives one, so an owner that is filling pulls its outcome first

The library put its own `ONCE` around a `SETV` or `DELV` that had that option already. The user's repeat found its first outcome, but the new
outer name needed a record of its own, for which a full server had no room.

The library now sends such a command as it is, as it did for the command `ONCE`. `ACallersOwnNameGetsNoSecondOneAndLittleTime` was seen to
fail without the fix.
