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
