# Collections in pages

## The problem

A hash was one record, and every change rewrote, logged and shipped all of it. `HINCRBY` on 2,000 fields ran at 1,974 a second to Redis's 64,000, and 1,000 of those a second
took other keys' p99 from 0.27 to 6.5 ms. A hash could not pass 1 MiB. Frequency caps and audiences also need sorted sets, sets and fields that expire.

## The options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Keep a tree in memory beside the store, and log the commands | Moves, priority pulls, the disks, digests and the memory budget would each need a second mechanism. "The higher version wins" would no longer make it safe for data to come twice or out of order. |
| Log small changes to one large record, and fold them in later | The same loss of that rule. A priority pull would also still fetch megabytes for one field. |
| One record for each element | It is the cheapest for `HINCRBY`. But the slot's index is a hash table, so listing, ranks and ranges need a second structure anyway, and each element would pay for a record's header, key and index entry. |
| Hash buckets that split, as records | It would serve hashes and sets, but sorted sets and deadlines need a tree as well. |
| **B+trees whose pages are hidden records of the slot** | Chosen. One tree serves every type. A command stays a function from records to records, so the protocol did not change at all. |

The price is that a change ships its pages and not just its element. `AChangeWritesAFewPagesWhateverTheSize` holds that, at 100,000 elements, to 1,000 bytes for `HINCRBY`, 3,000 for a new field and 6,000 for a changed score.

## Padding

At first a page was stored at its exact size, so almost every change to a sorted set appended pages that the cleaner had to clear, on all three members. Pages are now padded to a multiple of 64 bytes,
which lets the store overwrite them in place, and a page that ends up as it was is not written. These are microseconds of CPU for a request, in pipelines of 16 on 10,000 elements. Each is one run on a crowded machine.

| owner, backup | `SET` | `HINCRBY` | `ZINCRBY` |
|---|---|---|---|
| exact sizes | 4.2, 1.3 | 16, 4.7 | 49, 26 |
| padded | 3.7, 1.0 | 20, 5.9 | 41, 13 |

Only the backup's half for `ZINCRBY` is clearly beyond the noise. The profile is flat, with the index's lookups, copying and the tree's search at 7 to 11% each. The next step would be to keep no counts in a tree that nobody ranks.

## What could go wrong, and what prevents it

**A move has some pages and not others.** Each page is pulled like any key, and a run that missed one is thrown away. Stopping at the first missing page would make `HGETALL` take one round trip for each page.
So a tree treats a missing page as empty, goes on, and marks the result as void. A whole set of 5,000 members then takes at most five pulls.

That still left a round trip for each level, and a rank needs two trees. Now a pull of a page says where in the tree the command was going, and the donor sends the pages on that way:
one round trip for the head, and one for each tree. A pull that goes on to an older donor asks for no path, since a leaf can be newer than its parent. Sending only the pages' *names* would have
needed no such rule, but a round trip more for each tree. The story also showed that the head was pulled twice in turn, because its first pull was only a glimpse.

**Pages that no key holds.** A plain `SET` reads nothing, so it cannot know that it has replaced a head. In a move to three new members, no member has ever seen that head.

| way to find them | why not |
|---|---|
| `SET` looks at the old record | It slows every `SET`, and in a move it would have to wait for a pull. |
| Each collection has a record that expires now and then, and is renewed if the head is there | An idle cluster would write for ever, and a short period costs more than a long one leaks. |
| Scan a slot after any head was replaced in it | The cost grows with the slot. |
| **The store lists a collection when its anchor arrives or its head is replaced** | Chosen. The store has the old record in hand anyway. `DEL`, expiry, `RENAME` and flushes need no code of their own. |

**Forged pages.** They have a key space of their own, which no command can name. `SLOTLOAD` refuses heads, and rebuilds what it is given element by element.

**Fields that expire together.** Absence must be logged, and deleting 100,000 fields does not fit in a request. So the head has a time through which fields count as gone, and the tree's counts give the size without them.

**Old servers** cannot parse the new records. A gate that waited for the last of them was built, and deleted when the formats were raised so that they are refused.

## What the tests found

- The review of a slot's list began at an id of all zeros, and ids were compared as signed bytes. So about half of the dead collections kept their pages.
  Every story passed. The swarm's final check for pages that no key holds failed in 26 of its first 36 runs.
- Two failures were the new swarm's own. With the other swarms' chunks of 64 bytes, a move of collections was still going after 30 s. And copies were compared while the owner was deleting dead pages.
- A backup dumps large collections after the slots, and began that step knowing only the address that it was started with. It failed when that server had gone silent meanwhile.
- The meter charged too little in two places. On a crowded machine where the largest `MSET` took 154 ms of CPU, a union of 65,000 keys took 290 to 370 and an `HSET` of 8 MiB of long names 330.
  The hostile-client test got its server declared down there. Each source of a union, and each byte put into a page, now costs more.
- In the hostile-client test, other clients' writes then got `OOM` for a moment. The likely cause is that clients replaced large collections faster than a busy shard's background work deleted their pages.
  That was the cause: with one review every three seconds, 130 MB of dead pages took a server of 512 MiB to 629. In a capped move none were freed at all, and rebuilding one set
  four times a second gave `OOM` after 17 s. Now a costly write first deletes about as many dead pages as it can make, and a filling owner reviews whatever it can without a pull.
- `SINTER` of two sets of 100,000 passed the 30 ms, because it looked each member up in a tree. It now passes over the other set once, unless that is much larger.

## What a hostile reading found

- The hash of a name is not keyed, and names that collide in XXH3 are easy to make. A scan's step took all the names of one hash, so 18 such fields of 1 MB made
  `HSCAN` and every `gimbal backup` fail. A keyed hash would need a secret that outlives a rebuilt map and a rebuilt collection, or cursors and trees would
  break. So the cursor instead counts how far it has got within one hash, and a step is bounded whatever the names are. It [begins that hash again](bugs/bug-a-scan-missed-one-of-many-names-with-one-hash.md) if the count no longer fits.
- `SLOTLOAD` stored a plain hash unread, even if it repeated a name. Once in pages, its two trees disagreed, and the owner tried for ever to take out one expired field:
  about 35,000 log entries a second, during which the shard's expirer did nothing else. Such a record is now refused.
- A command's own memory was bounded only by its time. A union kept every source decoded, and a range gathered its elements before it was charged for replying with them.
  Three unions and intersections of 20,000 small sets took a server from 29 to 248 MiB. Sources are now opened one at a time, and a list of elements is charged for before it is made.

## Removing many elements

A range was removed either an element at a time, at about a microsecond each, or by building what stayed. The first refused `SPOP` of 50,000 as too long.
The second needs memory, so a full server refused to remove half of a sorted set, which is just what its operator wants to do. Dropping whole subtrees does not help, since
the members of a range of scores lie all over the tree by name. Now the keys are sorted and each tree is passed over once, in place. Building is left for ranges of over 50,000.

## Lists and sketches

A list is one tree whose keys are positions, 256 apart; the counts in its links turn an index into a position. Positions of varying length would never run out of room between two elements,
but a thousand `LINSERT`s at one place would make keys of 125 bytes. So where there is no gap, elements move up as far as the next one.

A dense HyperLogLog has 12 KB, and a `PFADD` changes six bits. It is therefore stored as a bitmap is, in chunks, and the change ships one page. `PFCOUNT` does not keep
its result in the string as Redis does, because that would make a read wait for three servers.

## The rules in 0.4.0

### How they are stored

The code is in `src/command/collection`.

A collection of up to 2 KiB is one record. A larger one has a **head** record under its key, and **page** records of under 1 KiB that form B+trees.
One tree holds the elements by a hash of their names. A second holds a sorted set's members by score, or a hash's fields by the time when they expire.
A list has only the first, in the order of its elements.
Each link in a tree counts the elements below it, which gives ranks and fair random choices.

Pages are ordinary records of the same slot, in a key space that no client can name. So replication, moves, the disks and the memory budget need no special rules for them.
Collections add only these rules:

1. **A command writes the head and its changed pages in one log entry.** The head therefore has the collection's version, which `WATCH` uses.
2. **A page's key has the collection's id, not its name.** The id holds the version of the write that created it, so it is never used again.
3. **A missing page is never taken for an empty one.** During a move, a command lists all the missing pages that it knows of. Those are fetched together, and the command is run again.
   The donor sends the whole way down with it, so one element takes a round trip for the head and one for each tree. If an operator has accepted the loss of a page, the commands that need it get an error.
4. **The owner deletes pages in the background once their head is gone.** Each collection has an **anchor**, a record that names its head's key. Every member's store lists a
   collection for review when its anchor arrives or its head is replaced. The owner goes through that list about every three seconds, at once in a slot that is being written, and before each costly write.
   A review that misses a record in a move is put off, and a collection stays listed until the store itself holds its head.
   The anchor records how far the deleting has got, so a later owner goes on from there.
5. **A field's absence must not rest on a wall clock.** The head records the time through which fields have expired, so one small write expires any number of them.
   A **timer** record expires with the next field, and makes the owner remove the expired fields from the pages. In a hash without pages, the store itself reads the deadlines.
