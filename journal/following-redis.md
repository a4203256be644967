# Following a live Redis by its keys, not by its commands

**The problem.** `gimbal import` scanned Redis once, so the writers had to stop for as long as that took. A team with billions of keys cannot stop for hours.

## The options

Only the last was built. The others were turned down on paper.

| option | why not |
|---|---|
| Load the snapshot and replay the commands, as a real replica does. | It needs a parser for every version of the RDB format. Each command must be applied exactly once, though either side may fail. And Gimbal would need every command that Redis can send, with exactly Redis's result. |
| Keyspace notifications. | They need a change to Redis's settings, and have no offset. After a broken connection nobody can tell what was missed, and there is no way to measure the lag. |
| Client-side caching in broadcast mode. | It has no offset either. |
| Use the replication stream only to learn which keys changed, and copy their present values. | This is what we do. |

Copying a key twice is harmless, so every failure has the same remedy: try again. A key that is written a thousand times between two rounds is copied once. The keys of a
command come from Redis's own `COMMAND` table. Where that cannot say, every word is taken for a key, which costs only a few reads. The price is that a collection is copied whole after each change.

## What needed care

- **A failover needs a new copy, even if Redis offers to continue the stream.** The values are read outside the stream, so they can show writes that the old primary never sent to
  anyone. A test cuts a replica off, waits until Gimbal has such writes, and then promotes the replica.
- **Verifying must not need a pause**, or the pause would again grow with the data. A key that differs is only a suspect. If the stream has not named it by an offset that is asked for after
  the comparison, it is a real difference: it is repaired and counted, and the verification starts again. Since a repair could hide a broken follower, the tests without a gap demand that there were none.
- **The snapshot is not wanted.** The import asks to continue from the stream's present end, which Redis grants if it has a backlog. Otherwise it asks Redis 7 for a snapshot without data, and skips whatever comes.
- **It acknowledges offset 0.** Otherwise `WAIT` would count a replica that Redis can never promote.
- **A record that expires on its way is ignored by `SLOTLOAD`**, which would leave the key's older value. So such keys are deleted afterwards.

## Speed

The source was a Redis Cluster of three primaries with a million values of 200 bytes, under 20,000 `SET`s a second on random keys. The target had four servers of two threads. All ran on one machine of 32 cores that was badly
overloaded by other work, so these are single runs and only rough. Each ended with all million values equal, and with no repair.

At first each step scanned 4,000 keys, however many had changed. With the machine's load near 300, the import copied about 26,000 keys a second, and the changes took three quarters of that. The copy took 166 s, and the lag
was 1.4 to 2.4 s while it verified. Now a step scans at least as many keys as have changed, and 30,000 while copying, so that one command stores several keys of a slot.

With that, at a load of 180 to 310, the first reading took 11 s, the copy 51 s and the verification 94 s, during which the lag was 0.6 to 6.5 s. Afterwards it was 0.05 to 1.6 s. The import exited 1.5 s after the writer stopped.

The import has one thread for all the primaries, and rests between its rounds to spare Gimbal's clients. So it suits sources that change some tens of thousands of distinct keys a second, and no more. The followers of different primaries share
only their connections to Gimbal, so a thread for each is the next step.
