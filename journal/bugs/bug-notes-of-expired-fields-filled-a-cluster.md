# The notes of expired fields filled a recovered cluster

- Row: none
- State: partly fixed
- Found by: an independent model tester of fixes
- Cost: in a slot that was once recovered, up to four more lookups for each hash that is deleted or is written again in one transaction, and for each key that is flushed; an expiry there rewrites one or two records of up to 768 bytes; not measured

[An earlier fix](bug-an-expired-field-made-a-stale-hash-newer.md) gave a hidden record to each hash from before a recovery whose field expired. That took more than the expiry freed, so memory went from 67% to 91% with no client writing, where 0.2.0 falls to about 41%. Neither `DEL` nor a flush freed it.

A note now has 24 bytes, and up to 32 share a record. In one run of the same case, memory fell from 67% to 56%. `DEL`, the `HDEL` of the last field and both kinds of flush remove notes.
The test is `TheNotesOfExpiredFieldsAreSmallAndGoWithTheirHashes`.

Undoing the earlier fix, or writing no note on a full server, would make a restore skip newer data again, which is worse. One mark for each slot would need a flag in the head, which a `RENAME` at an owner of 0.2.0 would carry to a newer key. Neither was built.

**Still open:** a note stays if its hash is overwritten, renamed or removed in another way, or is deleted before a move has brought the note. It goes 30 days after the last note was added to its record.
And an expiry can still add more than it frees, if the field was tiny and others keep their deadlines, or if the slot has only a few notes.
