# Judging a loss from outside

**Problem.** Two rules of [the check from outside](../tools/promises/PROMISES.md) failed in every run: those of `loss-in-move` and of the import. Their rows could show no regression, and nobody knew whether the 150 violations of seed 551622 were a real loss.

## An accepted loss

The rule took a key back at the instant that `gimbal accept-loss` was started. But the command takes 0.2 to 0.3 s, and until it takes effect a new owner rightly answers reads of the keys that it has.
The rule also demanded that writes acknowledged after the crashes be served. The promise is that they are served or saved to the salvage file.

| option | |
|---|---|
| Let each key go back at any time in the command | Weaker: one key of a slot could be back while another was not. |
| Restore the file, and read the keys | It needs no knowledge of the format, but shows neither versions nor deletions. |
| **One moment for each slot, and the file's record as the last read before it** | Chosen. The usual search then shows that the file has the key's last value. |

Those are the only two things that the new rule allows. It demands more in five ways:

- A slot that is called intact loses nothing.
- One that is called lost starts empty.
- A slot does not keep one write and lack an earlier one.
- Writes must be served or saved from when the servers have stopped, and not 0.3 s later.
- So must those before the crashes, from when a surviving owner first acknowledged one in the slot.

A first version judged a key that the file lacks only by later reads, so an overwrite could hide the loss. In an empty slot the lack is now a violation by itself.

## Seed 551622

A seed fixes the choices and not the timing, so the first record's own violations were not judged again. The seed ran twice more, and the old rule failed both, with 1,133 and 384 violations.
The second run also recorded its three salvage files, and the new rule passes it. Its 384 violations were on 13 keys. Nine pass only because the file has their last value, and four only need the later moment. No write was lost beyond the promise.

Each of the files' 884 keys was then removed in turn, and the judge caught 271. Of the rest, 410 had no acknowledged write in that round, and 157 none that a client could tell had reached a survivor.
The other 46 had one. The two of those that we looked at were deletions, which an empty slot serves. So the rule does not prove that the file has the older records that a new owner had copied, nor those deletions.

## The import

The rule expected an import to refuse a list, which is now promised to be copied. A list, a set and a sorted set must now arrive with their expiry, and a stream must make it exit with 1.

## Copies

The last comparison of the copies took only every 40th tablet of a large map, left out `lose-all`, and took the machines from `gimbal status`. It now covers every slot, and also checks the machines in a server's own map. With 6,000 tablets that takes about 17 s.
A run that does not heal has failed already, and is not compared. Nor are the two spot checks, which run on one machine.

## WAITAOF, restarts and maintenance

No scenario had any of these. The client that sends `WAITAOF` seldom writes a key twice, since an overwrite mends a copy that skipped a write.

| scenario | seconds | 0.2.0 | with the fixes, one run |
|---|---|---|---|
| `waitaof` | 36 | copies of 1 slot differ, in one run of two | passes |
| `absences` | 66 | copies of 3 slots differ | passes |
| `absences-machines` | 50 | slots stay at `CLUSTERDOWN` after two machines crash in a restart | passes |
| `waitaof-cuts` | 25 | passes: [its bug](bugs/bug-waitaof-counted-a-provisional-copy.md) needs disks that lag | passes |
