# The store outlives its process

## The problem

A restart of a server with 2 to 3 GB took 10 to 30 s. It redirected clients for a fixed 5 s, and then loaded its whole disk; without a disk it handed all of its data over, and came back empty.
At 38 GB a server, a rolling upgrade of 60 servers is hours with a copy missing. And while the disk loaded, two crashes stopped a tablet for as long (F15).

## Where the records can live

Reads must not get slower, and the machine must need no setting. Linux's default gives shared memory no huge pages (`shmem_enabled` is `never`). One thread, 2 GiB, two runs each, on a shared machine:

| | a random read, ns | faulting in, GB/s | giving back, ms | unmapping, ms |
|---|---|---|---|---|
| private huge pages, as in 0.3.0 | 158, 158 | 7.3, 7.8 | 13, 9 | |
| a memfd | 329, 331 | 1.5, 1.5 | 378, 422 | 69, 76 |
| **a memfd; touch one page, then `MADV_COLLAPSE`** | 159, 159 | 3.4, 3.4 | 11, 12 | 1, 1 |
| the same, 8 MiB in each call | 156, 156 | 3.6, 3.8 | 12, 13 | 1, 1 |

So reads are equal, a new mapping of the file gets the huge pages without asking, and faults cost twice as much. The pager takes those. Where a shard outruns it, the shard gets small pages, and the pager joins them later,
one every 2 ms: the kernel's own thread joins only private ones. A shard does not ask for huge pages itself, because the call waits for work on other CPUs.

These were not built:

| | why not |
|---|---|
| a tmpfs with `huge=always` | It needs a mount, or a user namespace, which containers refuse by default. |
| private pages, which a forked child holds while the successor copies them | Faulting and copying 30 GB takes seconds, even on memory that is warm. |
| moving the store to shared memory when the restart is ordered | The same copying, beside writes. |
| a keeper process, or a file in `/dev/shm` | Somebody must free the memory if no successor comes, and guard its name. A descriptor needs neither. |

With the real store, a server of 3.3 GB had 99.8% of it on huge pages at the end of its load. The same program runs on private pages under `ulimit -f 1000000`, which allows a direct comparison.
One run each, on a machine too busy to show a small difference:

| | private | shared |
|---|---|---|
| keys a second on three shards, one at a time; in batches of 40 | 68,000; 212,000 | 78,000; 224,000 |
| a move of 200 MB, MB/s | 315 | 312 |
| the target's pager, ns a record: in the first move; in the median | 196; 34 | 274; 143 |
| the target's shard, ns a record | 361 | 334 |

## What is passed on

- **To the protocol, kept memory is a disk after a clean stop.** It gives the same `Loaded`, and `Inheritance` is the part of `ShardDisk` that a server without a disk now needs too. The coordinator learns one bit, `keeps_memory`.
  Memory does not outlast its machine, so it waits only 10 s for such a server.
- **The disk's stream goes on.** Saving the copies anew would have been simpler, but for minutes the disk would lack the new writes. The notes have the stream's end, and the successor compares that with the last file.
- **The heap is not kept.** Notes list each segment and table by its offset. The successor sorts them, writes new headers, and makes holes of the rest. So only the records' encoding and the tables' layout matter across versions.
  If the layout's number differs, or a key no longer hashes as its entry says, the index is made again from the segments, in place. The builder of moved slots was not used: it copies the records.
- **The old process asks the new program first** (`--would-adopt`). 0.3.0 would neither close the files nor get its ports, and a server without a disk would lose a copy to a change of `--threads`.
- **A checksum covers every byte, twice.** It is the largest part of a restart. Only a clean stop writes the label, and reading it wipes it, so what a crash leaves is never used: an earlier trial had six kills in 12,000 corrupt a slot in silence.
  One thread sums 6.6 to 6.8 GB/s with SSE2. The library's AVX-512 gave 5.8 to 6.1, and four streams at once 4.9 to 6.0, so memory binds.

## Where the time goes

`./dev bench restart`: four servers, and Zipf auctions of Gimbal's client. Seconds from the command until each step had ended. No request failed in any run.

At 13264f77, on a quiet machine of 32 cores, with `--generators 6`, and `--room 1.25` from 10 GB. Servers have four shards, and the load is 200,000 keys a second. Each row is three restarts of one cluster. The host took at most 0.04% of the CPU time.

| | handed over | the new program runs | has its copies | healthy | of that, two checksums | copied | all requests' p99, ms: before; meanwhile |
|---|---|---|---|---|---|---|---|
| 3 GB | 0.15 | 0.36, 0.29, 0.29 | 0.60, 0.54, 0.53 | 0.82, 0.76, 0.72 | 0.09 to 0.10 | 0.07 to 0.08% | 0.30 to 0.33; 0.77, 0.66, 0.69 |
| 10 GB | 0.15 to 0.16 | 0.54, 0.43, 0.44 | 0.95, 0.85, 0.84 | 1.19, 1.12, 1.09 | 0.26 to 0.30 | 0.03 to 0.04% | 0.25 to 0.32; 0.50, 0.70, 0.46 |
| **30 GB** | 0.15 to 0.16 | 0.92, 0.82, 0.80 | 1.81, 1.66, 1.64 | **2.09, 1.98, 1.97** | 0.76 to 0.83 | 0.02% | 0.31 to 0.33; 0.55, 0.43, 0.46 |
| 3 GB with disks | 0.14 to 0.17 | 0.79, 0.68, 0.70 | 1.06, 0.93, 0.97 | 1.31, 1.14, 1.20 | 0.08 to 0.11 | 0.11 to 0.13% | 0.26 to 0.30; 0.92, 1.01, 1.08 |

**30 GB is at the goal of 2 s, with no margin: one restart of three missed it.** A restart takes about 0.6 s, and 45 ms for each GB, of which the checksums have 26. Disks add 0.4 s before the new program runs.
The restarted server also had the machine's unassigned CPUs, which the checksums use; with fewer they should take longer.

An earlier try at 30 GB printed nothing after its load, and was ended at 170 s. That limit was too short: here the load took 151 s, and the whole benchmark 186.

The next rows ran one after another on a machine with twice as much work as CPUs, with two shards a server, 2 GB and disks. So compare them only with each other.

| three restarts each | handed over | the new program runs | has its copies | healthy | copied |
|---|---|---|---|---|---|
| aa31933d | 5.1, 5.1, 5.1 | 6.7, 7.8, 6.9 | 17.9, 23.8, 18.6 | 20.0, 29.7, 22.9 | 0.3 to 0.4% |
| kept memory | 0.4, 0.3, 0.5 | 1.4, 1.3, 1.3 | 2.6, 2.1, 2.2 | 5.1, 3.9, 3.7 | 0.04 to 0.06% |
| Redis 8.8, a process for each shard and no replica: saved; loaded | | 12.6, 9.4, 11.6 | 26.0, 18.1, 20.9 | | |

At a quieter time on that machine, with 3 GB and no disks, two restarts were healthy after 0.88 and 0.87 s, and copied 0.01%. The auctions' p99 was 2.8 and 5.7 ms meanwhile, after 0.4 and 0.6. The second took:

| | s | waiting for |
|---|---|---|
| the tablets go to stand-ins | 0.02 | the coordinator |
| clients learn that | 0.13 | 0.1 s without a redirection |
| notes are written, and the process takes itself apart | 0.16 | |
| two checksums | 0.08 | memory, on 28 CPUs |
| `exec` | 0.03 | |
| adoption | 0.22 | a CPU for each shard |
| it takes its seats, and catches up | 0.07 | the coordinator |

The rest is the command's own start and polling.

## Wrong guesses

- We expected adoption to be nearly free, as in a bare trial that took 32 ms for 4 GB. But a slot of 240 KB has segments of about 6 KB, and each needs a descriptor and two visits to its header.
  3 GB on two shards took 0.33 s; prefetching the headers and a radix sort made it 0.20 and 0.22 s, on a shared machine.
- With the listening socket kept, one idle connection to the gateway made the clients that had dialled again wait a second longer. In a restart, silence from before the handover now counts.

## A bug that the simulator found

An heir is given its seats on its first report. One that heard no coordinator also ignored its peers, since it had no map, and its tablets waited for it. It now asks a peer that pings it for the map.

## What is left

- **Not timed:** 30 GB with disks, or with two crashes meanwhile. Nor has shared memory been compared with private on a quiet machine.
- **Open connections are ended, and not passed on.** That needs each session's login, options and the writes that `WAITAOF` would wait for, in a form that another version reads; TLS sessions could not go at all.
- The two checksums could run beside the describing and the adoption, if they left the blocks' headers out.
- systemd's part has run only against a stand-in that speaks its protocol.

## The rules in 0.4.0

### Kept memory

In a restart a server passes its memory and its listening sockets to its next process, with or without a `--data-dir`. [The journal](keeping-memory.md#where-the-time-goes) has the times.
The next process takes the records over where they lie, and their index too unless it is a version that lays that out differently.

| restarted by | who holds the memory meanwhile |
|---|---|
| `gimbal restart`: under any supervisor, in a container, or in `gimbal local` | the process itself |
| `systemctl restart`, with the package's unit | systemd, within the unit's memory limit. It frees it if the unit stays stopped |
| any other SIGUSR2; a SIGTERM; a new container or pod | nobody: the server loads its disk or, without one, hands its data over first |

- **It needs Linux 6.1 or later** for huge pages, and no `ulimit -f`, but no setting of the machine. Otherwise the server says so at its start, and restarts as in the last row.
  Containers need no privilege, volume or size for `/dev/shm`. But a new image is a new container, so to upgrade this way put the program on a volume.
- **It first asks the program that is now at its path**, with the settings as they are now. It keeps nothing, and says so, if that is 0.3.0, refuses the settings, has another `--name`, `--threads` or `--data-dir`, or has too little `--memory`.
- **Only a clean stop leaves memory that is used**, and only once. The next process checks every byte, the server's name and the cluster, and that the disk is as it was left. It frees what fails, and the copies then come from the disk or from other servers.
- The memory is a file without a name, which only the server's user can read. Tools count it as shared memory (`shmem`), and it is within `--memory` throughout.
- **Clients that connect meanwhile wait**, instead of being refused. Open connections are ended: a cluster client's once no request has been redirected for 0.1 s, and [a gateway's](../docs/installing.md#stopping-a-server) between two requests.
- Without a disk, a kill during the restart is a crash like any other. A SIGTERM that comes after the server has stopped serving is left to the next process, which hands the data over.

### One restart, file by file

1. The map tells S to restart, and stand-ins take its seats. `cli/daemon/succession` asks the next program whether it would take the memory over, and `shard/departure` says when S may stop.
2. Each shard's store lies in a file in memory (`store/paging/pages`). `disk/kept_shard` adds notes on its copies and on where their segments and tables are, and `node/server/kept_memory` a label with a checksum.
3. `cli/daemon/invocation` passes the files and the listening sockets through `exec`, or to systemd.
4. The next process checks them, and `store/store_keeping` gives the blocks new handles. From `disk/inheritance` on, the copies are those of a disk after a clean stop.
