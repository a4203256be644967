# EXEC ran though a field of the watched hash had expired

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: a stamp of a hash whose fields have deadlines reads its first deadlines, and may log their expiry; not measured

A client watched a hash, read 5 credits, and took one away after the field had expired. It got -1, in a field that never expires.

A stamp is the version of the hash's head, which changes only when something records the expiry. `StampOf` did that for keys, and now does it for fields, so `STAMP` and `TRANSACT` are mended too.

`AWatchNoticesAFieldThatExpiresAfterItAndNoneFromBefore` shows it, in a small hash and a large one.
