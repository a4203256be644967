# The request path

## The problem

The goal was 1.5 times Redis Cluster's saturation unpipelined and 3 times for 40-key batches, on the same CPUs with three copies.
In batches Gimbal was slower than Redis. The servers were the limit, not the generator: they used 2.8 of their 3 CPUs over a whole
run, start included. A profile (busy machine) had 22% in the index's `Find`, 8% in the executor's first touches of a slot, and 9% in
`malloc`. From a slot to its record is six dependent cache misses, and requests took them one after another.

## What was tried

Three one-thread servers on three pinned CPUs of an otherwise idle virtual machine (AMD EPYC), 2 M keys, 8 reads to a write, disks
on, 2 s a run. Thousands of keys a second. Identical runs differ by 10% and more, so compare within a row only.

| step | without | with | |
|---|---|---|---|
| Prefetch a pipeline's keys, and a commit's, a step at a time for 32 keys (09d0ba1) | | | `Find` fell from 22% of the profile to 1%, and prefetching takes 7% (busy machine) |
| Replies behind a waiting write share one buffer (f970b9d) | | | not measured alone |
| Gather lone requests from 16 connections, and prefetch them together (3a3a06a); unpipelined | 186, 173, 180, 197 | 212, 220, 209, 217 | kept |
| Hold a pipeline's replies back for its commits (cd6e485); batches | 887, 754, 738, 850, 918 | 1,084, 834, 809, 1,037, 1,079 | kept |
| jemalloc (dcfc40a); batches | 792, 725 | 817, 806, 897 | kept |
| mimalloc; batches | 792, 725 | 845, 862 | no better than jemalloc |
| glibc's heap on huge pages; batches | 792, 725 | 694 | dropped |
| `-O3` and link-time optimisation; batches | 1,084, 834, 1,037, 1,079 | 1,100, 911, 1,006, 969 | dropped |
| Prefetch records into the second cache, not the first; batches | 1,084, 834, 1,037, 1,079 | 1,127, 986, 890, 1,062 | dropped |
| [io_uring](epoll-or-io-uring.md) | | | a tie; dropped |

**Holding back** was not on our list of suspects. Reads ahead of a pipeline's first write were sent at once and the rest after each
commit, so most batches took two or more sends to each client. With one, `send` fell from 38% of the profile to 28%. It delays
replies that were ready, so it is done only within 1 ms of the loop's having been behind, and for at most 2 ms.

The clock read for each read's promise was a suspect too. All clock reads together are 1.4%, so the rule stays as simple as it was.

## Where it stood

[A second round](where-a-key-goes.md) followed.

`./dev bench saturation --threads 1 --seconds 1.5`, old (0e0b1f2) and new (731a0b1) in turn, on that machine. Runs this short end
before the cleaner has much to do; in a longer profile on a busy machine it took 16%.

| thousands of keys a second | unpipelined | 40-key batches |
|---|---|---|
| old | 135, 163, 185 | 558, 577, 663 |
| new | 173, 200, 227 | 857, 862, 834 |
| old, then new, without disks; one run | 164, 189 | 579, 983 |
| Redis, without persistence | 161, 152, 129 | 600, 608, 622 |
| **new over Redis** | 1.07, 1.32, 1.76 | 1.43, 1.42, 1.34 |
| the floor: no store, no writes; one run | 254 | 2,614 |

**Both goals are missed.** Batches gained half. The unpipelined ranges overlap, so that gain rests on the table above. Unpipelined,
even the floor is only 1.7 times Redis, since the kernel's cost for a packet is nearly everything. In batches there is room: the
kernel's sends and receives take 35%, requests 32% and applying commits 15%, and prefetching, within those two, is 14%. Every write
is applied three times, and its batch waits for a round trip to both backups, for which Redis does not wait.

Also measured there, and also short of their goals:

- **Reads' p99 at 90,000 a second**, about 40% of saturation: 207, 207 and 206 µs, over the floor's 123, 132 and 128. That is 1.6
  times; the goal is 1.5. The floor has no writes, and no disk threads on its CPUs. A fourth run, while the host was taking the CPUs
  away, gave 1,420 over 4,560.
- **4,000 connections** (`./dev bench connections --rate 30000`): p99 of 591, 632 and 636 µs, against 327, 275 and 342 with 100. That
  is 1.9 times; the goal is 1.5. The generator has as many connections, and we have not separated its part. An idle connection costs
  2 KB of resident memory (3.7 KB on another machine), well within 32.
- **One server's share** (`./dev bench share --keys 15000000 --threads 3`, so not the full 50 M): three shards served the 225,000
  requests a second, but saturated, with a median of 3.0 ms and p99 of 11 ms. The owner used 2.9 CPUs and each backup 0.4. So three
  are too few. The default is now six, which should be half loaded; that has not been run.
