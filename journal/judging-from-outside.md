# Judging 0.2.0 from outside

**Problem.** Two rules of [the check from outside](../tools/promises/PROMISES.md) failed after redesigns, and nothing there ran `gimbal restart`, `gimbal maintenance`, the change feed, `import --follow` or `export`.

## An accepted loss

The rule took a key back at the instant that `gimbal accept-loss` was started. But the command first surveys, saves and freezes, and until then a new owner rightly answers reads of the keys that it has.
The rule also kept every write that was acknowledged after the crashes. Serving those above a gap is what [tore transactions](a-recovery-is-one-decision.md), so they now go to a file. The rule was wrong both times, provided that the file has them.

| option | |
|---|---|
| Let each key go back at any time in the command | Weaker: one key of a slot could be back while another was not yet. |
| Restore the file into a second cluster, and read that | It needs no knowledge of the format, but loses the versions and the deletions. |
| **One moment for each slot, and the file's record as the last read before it** | Chosen. The same search then proves that the file has the key's last value. A key that the file lacks is judged as before. |

It is stricter in three ways. A slot that the command calls intact may lose nothing. Writes count from when the servers have stopped, and not 0.3 s later. So does a `ONCE` that is first acknowledged in a repeat.

The old rule finds 135 violations in a history that the new one passes. `test_doctored.py` damaged another in eight ways, and all 606 were caught. Only six of those concern the file, since few writes are acknowledged before the slots refuse; `test_added.py` has more.

## The import

Lists are imported now, so the key that it cannot take is a stream. A list, a set and a sorted set must arrive with their expiry.

## The feed

Each line is timed as it leaves the pipe. So an uncommitted write is caught even if nobody knows its outcome: a later read returns something older. 900 damaged keys of a real history, in nine ways, were all caught.
Three first failures were the judge's own. A snapshot's lines do not share its version. Keys go on expiring between the ends of two readers. And a reader that is killed before it has saved a cursor takes a second snapshot, in place of the writes between.

**One pause can cause a gap.** In a move to new backups, with large collections being edited, the new owner was paused for 4.5 s. After 1.5 s the reader reported gaps in three slots and exited with 1.
Started again when the owner was back, it got every write. [The manual](../docs/changes.md#gaps) allows this gap, so `feed-edits` now pauses an owner that has its old backups.

## A standby

Eight runs switched to a standby under writes, after crashes, cuts, a shutdown, power cuts or accepted losses at the source. None lacked a write that the source had kept. After an accepted loss its reads went back, as the source's did.
A ninth never switched: after a power cut the follower had exited on a `TRYAGAIN`. One that is started while the source is down exits with 2. [It now waits](a-standby-region.md#limits) in both cases.

## Files as people save them

153 variants of a CSV, a TSV, a JSON Lines and a command file went through `gimbal import --file`. None crashed it, and each refusal named its cause and loaded nothing.
Two results may surprise. With the columns in another order the first is still the key, as documented, so rows that share its value replace each other. And a file with only a header exits with 0.

## On starved cores

Two early rounds at `8197d8a7` were given up, since builds and simulations took up to three quarters of their cores. Idle priority did not help: the kernel shares CPUs between login sessions first.
Of their 39 runs, 18 failed, one of them by the older flood that is no longer costly. None gave a wrong answer, but six could not read all their keys back. Most missed the 60 s for a repair, which we took for [a known issue](bugs/bug-recoveries-and-rebalancing-crawl-on-starved-cores.md):
one tablet of 2 MB was a fifth copied after a minute, and whole six seconds after the load had ended. A rolling `gimbal restart` at `b220a0d5` missed its 150 s in the same way.

We suspected the new yielding. So `sigterm`, `sigterm-no-disk` and `balancer` ran once each on free cores, with the same seed, before and after it. All passed: in 59, 59 and 55 s at `b6f044bf`, and in 68, 60 and 110 s at `8197d8a7`.

That seemed to clear it, and did not: on free cores nothing has to yield. Two later runs failed in just the minute in which others took a quarter of their cores.
So `full` ran with two kills, beside four spinning processes of another session on its four cores. The system calls were turned off from outside, by a preloaded library.

| program | seconds until three copies |
|---|---|
| `b6f044bf` | 13, 22, 37 |
| `c8240fbb` | over 60, three times |
| the same with short time slices, and no yield | over 60, twice |
| with the yield, and no short slices | over 60, twice |
| with neither | 10, 23 |

So each half of [giving way](giving-way.md) slowed repairs by itself. In the crawl, `gimbal_bulk_share` was mostly at its floor, and the window near 4 KiB. `bfbf1d38` mends that.

## The last round

At `bfbf1d38`, with seed 532236, on 20 cores: 92 runs, 23,852,787 operations, 226 moves, 497 faults and 709,135 lines of the feed. The longest outage was 1.59 s. Two runs failed, and none was repeated.

| run | what was seen | whose fault |
|---|---|---|
| `limp-link`, row 23 | Six answers took over 2 s; the client gave four up at 2.3 s. | [Gimbal's](bugs/bug-answers-are-late-on-a-slow-link.md) |
| `loss-in-move`, rows 3, 4, 10, 16, 79 and 89 | 53 violations on four keys. Each had gone back once, 40 ms before the command ended. | The new judge's |

That judge tried only a slot's six longest silences as its moment, and this cut made none. It now also tries the first change that a read shows, and lets slow reads of the old value come before it.
What it demands is unchanged. The same record then passed, all 1,233 damages of two records were caught, and someone else checked the change. So 64 rows are kept, 25 in part, one is broken, and 23 are not checked; as first judged, seven were broken.

**Not in this round,** since the time ran out:

| scenarios | last passed at |
|---|---|
| `long-pause`, `long-pause-proxy`, `clock-rates-long`, `merges`, `merges-faults`, `merges-stutter` | `c8240fbb` |
| `upgrade`, from and to `b6f044bf` | `b220a0d5` |
| `clock-rates-random`, `clock-rates-blips`, `clock-rates-wild` | not run for this version's last changes |

`638475b9` changed the recovery afterwards, and no run here has it.

**The 144 scripts of earlier reviews** ran at `b220a0d5`, on crowded cores. 135 passed, and two showed known issues: late answers on a slow link, and a client that is closed beside hoarders. Seven gave no verdict.
One of those met a needless refusal of `gimbal recover`, and passed at `c8240fbb`, which mends it. Two passed once they used today's commands. Four show nothing: one asks for a metric that is gone, and three cannot set their state up.

## After the fixes of recovery

At `2cc0b22d`, with seed 744160, those ten scenarios ran, and the six of losses, recoveries and power cuts. `upgrade` went from and to `389f8540`. Builds, simulations and a second run shared the cores. Fourteen passed, and none was repeated.

| run | what was seen |
|---|---|
| `merges-faults` | After one pause, six small moves and the repair took about 70 s, so 1,940 keys went unread. They ended at about the time that the second run did. We take it for [the crawl on starved cores](bugs/bug-recoveries-and-rebalancing-crawl-on-starved-cores.md). |
| `clock-rates-wild` | 34 answers took over 2 s, all at the four servers that it cut off with clocks at 30%. A hold of 1.5 s lasts 5 s there. Gimbal assumes 2%, but row 21 covers every scenario, and we left the rule alone. |

**Inherited edits.** A pause, cut or kill held edits of large collections up, and the tablet then moved to new backups. Through ten such handovers the feed's readers got 75,918 edits and no gap. With `ReadUndecided` switched off they reported 237 gaps.
A first trial of twenty handovers ran out of time before its feed was judged.

**The scripts of earlier reviews.** 109 of the 144 ran in the time, four at once on six crowded cores. 101 passed, and six gave no verdict.
`answers_are_late_on_a_slow_link` showed its known issue, and `map_reloads_prolong_a_failover` took 3.2 s, which we did not look into.

## A round on a starved host

At `2ffc9bf7`, with seed 730951, eight runs at a time on 32 cores, while the host took 10 to 22% of the CPU time. It was stopped after 38 of 102 runs, with 10,467,919 operations, 81 moves and 122 faults.
**Thirty runs failed.** None had a wrong answer or a lost write, but `fills-up` left 233 keys unread. 28 had an outage of over 2 s, at most 5.76 s, and 13 did not heal within 60 s.
Rows 21, 24 to 27, 30, 32, 36, 37, 40, 45, 48 and 50 to 55 are broken. Two are kept, 23 kept in part, and 70 not checked.

Even `steady` failed, which has no fault. We suspected the two newest changes: giving way on slow links, and passing connections to other threads. So four scenarios ran side by side with and without them, with the same seed.

| longest outage, s | `2cc0b22d` | `2ffc9bf7` |
|---|---|---|
| `steady` | 2.64 | 2.45 |
| `kill-server` | 2.44 | 1.83 |
| `partition-partial` | 3.27 | 1.98 |
| `kill-with-coordinator` | 1.68 | 3.98 |

That points to the machine, but does not prove it: `bfbf1d38` was not run beside them. Three more scenarios then ran on half of the cores. `feed-edits` and `recover-faults` passed.
`loss-in-move` missed the 60 s for a repair and left 4,555 keys unread, while its coordinators kept losing etcd.

Both changes were taken out afterwards. **No round has run on the code that is left, and one on a quiet machine is owed.**
