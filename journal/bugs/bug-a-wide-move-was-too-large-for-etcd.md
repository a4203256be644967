# A wide move made a transaction that etcd refused

- Row: H12
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: such a move may write the map in parts, which takes a few more transactions; no format changes

The ledger kept 300 KiB of a transaction for notes, but the record of a move of 6,144 tablets has 516 KB. With the map it passed etcd's limit, and the coordinator stepped down.
A long note now takes its excess from the map's room, and a map that no longer fits is written in parts first. The note and the map still count from the same transaction.
`LargeDecisions.MayHaveANoteThatLeavesTooLittleRoomForTheMap` is the test.
