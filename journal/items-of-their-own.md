# Each kind of disk record is an item of its own

**The problem.** File format 1 had six kinds of item, and no way to skip one. To keep its number, seven more were written as the item of a clean stop with an impossible count of copies,
and their contents went into its list of copies' names: a flag as a slot number, a version plus one as an id. The test that guards the format saw none of them.
The new recovery needed five more fields and four more items.

## What was chosen

- Entries and swept records keep their fixed layouts, since they are nearly all the bytes. Every other item, and a block's head, has tagged fields.
- An item's first byte says whether a program that does not know it may skip it. Commit points and horizons may be skipped: the copy then only claims less.
  Any other unknown item keeps the server from starting. Taking it for damage would be worse, since damaged files are replaced.
- A clean stop is one `Tail` for each copy and then `Closed`. That bounds a frame without the parts of format 1.
- `disk/format1.cc` turns old blocks into today's items. A stream may begin in format 1 and go on in format 3, so an upgrade rewrites nothing.

*Not chosen: converting the folder at the first start.* It needs the space twice, and a crash in the middle is one more state.

## The number is 3

The plan said 2. But a program of format 1 accepts any frame within one of its own number. It would have found no block that it could decode, started empty,
and removed the files after its first sweep. It refuses 3 before it touches anything.

## What the old notes become

| format 1 | now | why |
|---|---|---|
| rests on | dropped | The copy keeps its `since`, a commit point. At worst a recovery sees a gap that had no write, refuses, and salvages. |
| young, grown | dropped | Young copies were given up unasked. Now they are joined if a chain reaches them, and salvaged if not. |
| torn | the copy loads, and an alarm names the slots | That state has been served, so it is the slot's state. Only its name must not be lost. |
| a partial copy that began with a recovery | its `since` moves up by one version | It built on a choice that only one disk knew. A copy that was stopped cleanly reaches the end of the epoch before, and would have been joined to it. Now none can. |

Format 1 has no commit points, so its slots end at their own last writes, and the first recovery after an upgrade may record a void for each slot.
