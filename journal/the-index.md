# The index of a slot

## The problem

Three demands pull against each other. With 85% of the budget in 220-byte keys and values, a record
has 259 bytes in all and its encoding takes 233, so every byte of index comes out of the cleaner's
slack. A slot may hold 10 M keys, and growing must not stall a request. And `SCAN` needs an order that
is the same on every copy.

## What was built (bac5d6b)

An entry is nine bytes: the top 32 bits of the hash, and a location. A table is linear probing kept
in order of hash, between 75% and 87.5% full. Being sorted, it is resized, split or joined in one pass
that reads no record, which is what makes growth in steps of a sixth affordable. A slot's tables are
the buckets of linear hashing, about 768 entries each, so the largest step is one table.

Considered and not built, so there are no figures for them:

- Extendible hashing: its directory doubles at once, the stall again, only smaller.
- Eight-byte entries: after the location, too few bits of hash remain to split a large slot without
  reading its records.
- Tables that double: on average a third empty or more, some 3 bytes a record over what we have.

## Measurements

10 M records, on a busy virtual machine where one random read in 1 GB took 172 ns.

| | 16,384 slots | 3,000 slots | 1 slot |
|---|---|---|---|
| insert, p99.9 | 9 us | 10 us | 10 us |
| `Find`, each waiting for the last | 1,050 ns | 970 ns | 970 ns |

The longest single insert was 7 to 13 ms. It was as long with small slots as with one huge slot, and
is of the order of a huge page's fault (see faulting-and-freeing.md) or of losing the core; the
benchmark cannot tell those apart.

The aim was two cache misses a lookup, and **it takes three**: the profile gives 40% to the record,
about 25% to the table and 20% to the segment's descriptor, which is the price of segments that move.
`SlotStore::Prefetch` exists so that a batch pays for them side by side. Prefetching
the rest of the record inside `Find` changed nothing that we could measure (949 ns) and was dropped.

Merging a run aimed at 15 M records a second and **falls short**: 12.5 M into slots of 600 records and 8.2 M
into slots of 170,000, where tables also split (e5a5d59). It was 7 to 9 M and 4 to 5 M before
parsing was inlined and the run was prefetched. `Export` does 20 M and 30 M.

## Limits

Copies must agree on the order, so the hash is keyed with a secret of the whole cluster: see [keyed hashing](keyed-hashing.md).
