# A bound on tombstones

**Problem.** An incomplete copy keeps a tombstone for every deletion, and nothing bounded them. Stand-ins [filled a cluster that held 4 MiB](bugs/bug-stand-ins-filled-with-tombstones.md), the target of a move [refused writes](bugs/bug-a-capped-move-filled-its-target-with-tombstones.md),
and a full filler [went to 1.56 times its memory, or aborted](bugs/bug-tombstones-outgrow-a-waiting-filler.md).

There are two kinds. That of a key which was written after the member joined replaces a record that was charged for. Such tombstones grow for ever, and cause `OOM`, but keep to the budget.
That of an older key is free to the client and new to the member. Those are bounded by the tablet's size, and by nothing else.

**Decision.** `tablet/fill/tombstone_bound` measures them whenever the server has grown by a 256th, where it used to be once a second, and applies [three rules](reserving-room-for-copies.md#memory-for-a-copy): end the copy, or give up its span, or stop its log.

| option | |
|---|---|
| End the wait at the server | Chosen. It needs no word from the coordinator, so it works beside one of 0.2.0, and for log members by the same code. |
| Start an empty copy whenever memory is short | Tried earlier. It [lost writes](bugs/bug-fillers-threw-acknowledged-writes-away.md) that paused members had missed. |
| Raise `since`, only where the missing members have crashed | Chosen. No older copy is then left for the span to continue, and the live records stay. |
| The same with disks | Not built. The crashed server's disk is such an older copy, and `WAITAOF` may have counted the filler's. |
| Keep no tombstone of a key that is younger than the copy | Not built. A blind `SET` does not know whether its key is new, and a donor or a disk that stopped in between has the key. |
| Keep a hash of the key | Not built. It gains nothing for short keys, and a peer or a load of 0.2.0 would not take it for a deletion, so the key would come back. |
| Refuse deletions at a hard limit | Chosen as the last resort, in place of an abort. |

**Why something must give.** A deletion is on three servers, is never refused, and a server keeps to its memory. A member that has no room and must be able to say which of n keys are gone needs n bits at least. So no design keeps all three for every n.
Of the three, only a refusal loses nothing.

**Wrong guesses.**

- We first counted a server as crashed only on its witness's word. But the test that showed the bug kills the witness too, as a container's end does, and it still read 1.245. So we also counted a server that had closed its connections for 2 s.
  That [lost writes](bugs/bug-reset-connections-passed-for-a-crash.md), and only the witness counts again.
- The hard limit first applied only to members that said that they lack records. But tombstones count as arrived, so once half was deleted the filler was granted a reservation of nothing, said that it had room for all, and went to 1.8 times its budget.
  The limit now goes by the map, and such a grant no longer lets overwrites in for free.

**Cost.** Each write looks at one more flag of each member. Not measured.
